// A periodic read that a lock or an unavailable shard can block without blocking the worker.
import { setTimeout as sleep } from "node:timers/promises";

const waitTimeoutMs = 1000;

/** Calls read, which resolves to whether it has succeeded, in the background. One call runs at a time. */
export class PeriodicRead {
  #read;
  #intervalMs;
  #isRunning = false;
  #hasFailed = false;
  dueTime = 0;
  hasSucceeded = false; // False while a call runs.

  /** @param {() => Promise<boolean>} read @param {number} intervalMs */
  constructor(read, intervalMs) {
    this.#read = read;
    this.#intervalMs = intervalMs;
  }

  /** Returns whether a call was due. Waits up to waitTimeoutMs for it, unless the previous one has failed. */
  async startIfDue() {
    if (performance.now() < this.dueTime) return false;
    this.dueTime = performance.now() + this.#intervalMs;
    if (!this.#isRunning) await Promise.race([sleep(this.#hasFailed ? 0 : waitTimeoutMs, undefined, { ref: false }), this.#runRead()]);
    return true;
  }

  async #runRead() {
    [this.#isRunning, this.hasSucceeded] = [true, false];
    try {
      this.hasSucceeded = await this.#read();
    } catch (error) {
      console.error(error);
    }
    [this.#isRunning, this.#hasFailed] = [false, !this.hasSucceeded];
  }
}
