// The ready entries that claims skip because a probe of their shards has failed.
import { Gateway } from "./gateway.mjs";

/** @typedef {{ entryKey: Buffer, shardKeys: Buffer[], delayMs: number, dueTime: number }} PassedEntry */

// The delay before an entry's next probe grows by reprobeFactor with each failure.
const minReprobeMs = 2000;
const maxReprobeMs = 60_000;
const reprobeFactor = 5;

/** Probes each entry again in the background, one at a time, since a probe also fails on a shard that is only slow. */
export class PassedEntries {
  #gateway;
  #getProbeTimeoutMs;
  /** @type {Map<string, PassedEntry>} */
  #entries = new Map(); // By entry key in base64.
  #isProbing = false;
  #hasRecoveredEntry = false;

  /** @param {Gateway} gateway */
  constructor(gateway) {
    this.#gateway = new Gateway(gateway.endpoints);
    this.#getProbeTimeoutMs = () => gateway.getProbeTimeoutMs();
  }

  /** @param {Buffer} entryKey @param {Buffer[]} shardKeys */
  addEntry(entryKey, shardKeys) {
    this.#entries.set(entryKey.toString("base64"), { entryKey, shardKeys, delayMs: minReprobeMs, dueTime: performance.now() + minReprobeMs });
  }

  /** @param {Buffer} entryKey */
  hasEntry(entryKey) {
    return this.#entries.has(entryKey.toString("base64"));
  }

  clearEntries() {
    this.#entries.clear();
  }

  /** Starts the due probes. Returns whether a probe has succeeded, and so removed its entry, since the previous call. */
  pollRecovery() {
    if (!this.#isProbing) this.#probeDueEntries().catch(console.error);
    const hasRecoveredEntry = this.#hasRecoveredEntry;
    this.#hasRecoveredEntry = false;
    return hasRecoveredEntry;
  }

  /** Returns the due entry with the fewest failed probes, or undefined. */
  #findDueEntry() {
    const now = performance.now();
    const dueEntries = [...this.#entries.values()].filter((entry) => entry.dueTime <= now);
    return dueEntries.reduce((best, entry) => (entry.delayMs < best.delayMs ? entry : best), dueEntries[0]);
  }

  async #probeDueEntries() {
    this.#isProbing = true;
    try {
      for (let entry; (entry = this.#findDueEntry()); ) {
        if (await this.#probeEntry(entry)) {
          this.#entries.delete(entry.entryKey.toString("base64"));
          this.#hasRecoveredEntry = true;
        } else {
          entry.delayMs = Math.min(entry.delayMs * reprobeFactor, maxReprobeMs);
          entry.dueTime = performance.now() + entry.delayMs;
        }
      }
    } finally {
      this.#isProbing = false;
    }
  }

  /**
   * Each failed probe moves #gateway to the next node, so the probes of entryKey first find a node that answers.
   * @param {PassedEntry} entry
   */
  async #probeEntry({ entryKey, shardKeys }) {
    const timeoutMs = this.#getProbeTimeoutMs();
    for (let attempt = 0; attempt < this.#gateway.endpoints.length; attempt++) {
      if (await this.#gateway.probeKeys([entryKey], timeoutMs)) return this.#gateway.probeKeys(shardKeys, timeoutMs);
    }
    return false;
  }
}
