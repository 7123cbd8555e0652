// One tenant of a queue of the Go package jobqueue. internal/queue/layout specifies the layout.
// Times are Unix nanoseconds as BigInt, and 0n means none. IDs, tenants and payloads are Buffers.
import { randomBytes, randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Gateway, GatewayError, hasCode, OutcomeUnknownError } from "./gateway.mjs";
import { PassedEntries } from "./passed.mjs";
import { PeriodicRead } from "./periodic.mjs";

/** @import { Message } from "./gateway.mjs" */
/**
 * @typedef {{
 *   id: Buffer, state: number, attempt: number, maxAttempts: number, uncountedClaims: number,
 *   readyAt: bigint, deadline: bigint, endedAt: bigint, tenant: Buffer, payload: Buffer,
 * }} Job
 * @typedef {{ job: Job, expiry: bigint, token: Buffer, partition: number, entryKey: Buffer }} Lease
 */

export const State = Object.freeze({ ready: 1, running: 2, finished: 3, dead: 4 });
/** @type {Record<number, string>} */
const stateLetters = { [State.ready]: "r", [State.running]: "x", [State.finished]: "f", [State.dead]: "d" };
const jobVersion = 1;
const extendedJobVersion = 2;
const leaseVersion = 2;
const jobHeaderSize = 38;
const idSize = 16;
const guessPauseMs = 60_000; // After a shard was unavailable, claims follow only watches, which do not fire there.
const passedHeadPollMs = 250;
const readySuffixSizes = [24, 32]; // Without and with SEQUENCE.
const sharedPartitionCount = 1024;
const partitionRefreshMs = 10_000;
const maxPartitionCount = 10_000;
const extraWatchCount = 32; // The partitions above the known ones that a worker watches while the stored count is unreadable.
const maxWaitSize = 16 << 20; // Below the size limit of a request.
const maxUnsizedPayloadSize = 4096;
const maxValueSize = 1 << 20;
const [leaseExpiryOffset, leaseTokenOffset, tokenSize] = [5, 13, 8];
const revocationsHeaderSize = 1;
const discoveredMarkers = [2, 2 ** 32 + 2]; // Layout version 2, once the migration has stored the partition counts.
const repeatDelayMs = 500;

/** The lease was revoked or has ended, or has expired during an outage. Only in an outage may the call have taken effect. */
export class LeaseLostError extends Error {}

/** @param {number} milliseconds */
const convertToNanoseconds = (milliseconds) => BigInt(Math.round(milliseconds)) * 1_000_000n;
/** @param {bigint} nanoseconds */
const convertToMilliseconds = (nanoseconds) => Number(nanoseconds / 1_000_000n);
const readClock = () => convertToNanoseconds(Date.now());
/** @param {...(string | Uint8Array | number[])} parts */
const concatenateBytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
/** @param {Buffer} bytes */
const encodeBase64 = (bytes) => bytes.toString("base64");
/** @param {Buffer} id @param {number} partitionCount */
const selectPartition = (id, partitionCount) => id.readUInt32BE(idSize - 4) % partitionCount;
/** @param {Buffer} key @param {Buffer} value @param {object} [condition] */
const buildPut = (key, value, condition) => ({ keyBytes: encodeBase64(key), putBytes: encodeBase64(value), ...condition });
/** @param {Buffer} key @param {object} [condition] */
const buildDelete = (key, condition) => ({ keyBytes: encodeBase64(key), delete: true, ...condition });
/** @param {Message} read */
const getEntries = (read) => /** @type {Message[]} */ (read.entries);
/** @param {Message} read */
const decodeValues = (read) => getEntries(read).map((entry) => Buffer.from(entry.valueBytes ?? "", "base64")); // An absent key is empty.
/** @param {Job} job @param {bigint} time */
const isOverdueAt = (job, time) => job.deadline > 0n && time > job.deadline;
/** @param {Job} job @param {bigint} time */
const canRunAt = (job, time) => !isOverdueAt(job, time) && (!job.maxAttempts || job.attempt < job.maxAttempts);
/** @param {Job} job @param {bigint} claimTime @param {bigint} now */
const requeueOrExpire = (job, claimTime, now) => ({ ...job, ...(canRunAt(job, claimTime) ? { state: State.ready } : { state: State.dead, endedAt: now }) });

/** @param {number} value */
function encodeUint32(value) {
  const bytes = Buffer.alloc(4);
  bytes.writeUInt32BE(value);
  return bytes;
}

/**
 * Returns 0n for 0n, and otherwise the nearest time that Go can represent.
 * @param {bigint} time
 */
function clampTime(time) {
  const maxTime = 2n ** 63n - 1n;
  if (time < 0n) return 1n;
  return time > maxTime ? maxTime : time;
}

/** @param {bigint} time */
function encodeTime(time) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(time);
  return bytes;
}

/** @param {Job} job */
function encodeJob({ state, attempt, maxAttempts, readyAt, deadline, endedAt, tenant, payload, uncountedClaims }) {
  const [version, extension] = uncountedClaims ? [extendedJobVersion, encodeUint32(uncountedClaims)] : [jobVersion, []];
  const fields = [...[attempt, maxAttempts].map(encodeUint32), ...[readyAt, deadline, endedAt].map(encodeTime)];
  return concatenateBytes([version, state], ...fields, encodeUint32(tenant.length), extension, tenant, payload);
}

/**
 * Returns undefined if value is malformed or of an unknown version.
 * @param {Buffer} id @param {Buffer} value @returns {Job | undefined}
 */
function decodeJob(id, value) {
  if (value.length < jobHeaderSize || ![jobVersion, extendedJobVersion].includes(value[0]) || !stateLetters[value[1]]) return undefined;
  const tenantOffset = jobHeaderSize + (value[0] === extendedJobVersion ? 4 : 0);
  const payloadOffset = tenantOffset + value.readUInt32BE(34);
  if (payloadOffset > value.length) return undefined;
  return {
    id,
    state: value[1],
    attempt: value.readUInt32BE(2),
    maxAttempts: value.readUInt32BE(6),
    readyAt: value.readBigUInt64BE(10),
    deadline: value.readBigUInt64BE(18),
    endedAt: value.readBigUInt64BE(26),
    uncountedClaims: value[0] === extendedJobVersion ? value.readUInt32BE(jobHeaderSize) : 0,
    tenant: value.subarray(tenantOffset, payloadOffset),
    payload: value.subarray(payloadOffset),
  };
}

/** @param {Lease} lease */
function encodeLease({ job, expiry, token }) {
  return concatenateBytes([leaseVersion], encodeUint32(job.attempt + job.uncountedClaims), encodeTime(expiry), token, job.tenant);
}

/**
 * Keeps the fencing token, attempt + uncountedClaims. A record without space for the latter gets a further attempt.
 * @param {Job} job
 */
function uncountAttempt(job) {
  const uncounted = { ...job, attempt: job.attempt - 1, uncountedClaims: job.uncountedClaims + 1 };
  return encodeJob(uncounted).length <= maxValueSize ? uncounted : { ...job, maxAttempts: job.maxAttempts && job.maxAttempts + 1 };
}

/**
 * Recognizes what the maintenance of an earlier version, which writes no revocation list, makes of claimed in its last attempt.
 * A failed attempt ends with a new readyAt, and a release changes attempt or maxAttempts.
 * The claim must have committed, or the same record may be the result of another worker's attempt.
 * @param {Job} job @param {Job} claimed
 */
function isExpiredByRevocationOf(job, claimed) {
  return encodeJob(job).equals(encodeJob({ ...claimed, state: State.dead, endedAt: job.endedAt }));
}

/**
 * Returns whether a new transaction may succeed: after a full disk, or an outcome that has expired or is lost.
 * @param {unknown} error
 */
function isTemporary(error) {
  return error instanceof GatewayError && (error.isDiskFull || error.code === "out_of_range");
}

/** @param {unknown} error */
async function pauseOrThrow(error) {
  if (!isTemporary(error)) throw error;
  await sleep(repeatDelayMs);
}

/** The known partition count only tells where to look for jobs. No write depends on it, since a restore or a recovery can lower the stored one. */
export class Queue {
  #gateway;
  #backgroundGateway; // Its reads may wait for locks, which must not raise the probe timeout of #gateway.
  #prefix;
  #tenant;
  #leaseDuration;
  #partitionCount = 1;
  #nextWatchedPartition = 0;
  #countRead = new PeriodicRead(() => this.#readPartitionCount(), partitionRefreshMs);
  #discovery = new PeriodicRead(() => this.#backgroundGateway.runTransaction((txn) => this.#scanCounters(txn)), partitionRefreshMs / 2);
  #isMigrated = false; // The stored count includes the partitions of the first version.
  #guessTime = 0;
  #sequence = 0n;
  /** @type {Buffer[] | undefined} */
  #unavailableKeys; // Those of the latest passed job, until their shards answer.
  #passedEntries;
  /** @type {Map<number, Buffer>} */
  #resumeKeys = new Map(); // By partition: the successor of its last passed entry.

  /** @param {Gateway} gateway @param {string} prefix @param {string} tenant @param {number} [leaseMs] */
  constructor(gateway, prefix, tenant, leaseMs = 30_000) {
    if (!tenant || /[{}]/.test(prefix + tenant)) {
      throw new RangeError(`prefix is "${prefix}" and tenant is "${tenant}", expected no braces and a non-empty tenant`);
    }
    this.#gateway = gateway;
    this.#backgroundGateway = new Gateway(gateway.endpoints);
    this.#passedEntries = new PassedEntries(gateway);
    this.#prefix = prefix;
    this.#tenant = tenant;
    this.#leaseDuration = convertToNanoseconds(leaseMs);
  }

  /**
   * Stores a ready job with a random ID in partition 0, which every count covers, and returns it.
   * @param {Buffer} payload
   * @param {{ readyAt?: bigint, deadline?: bigint, maxAttempts?: number }} [options]
   */
  async enqueueJob(payload, { readyAt = 0n, deadline = 0n, maxAttempts = 0 } = {}) {
    [readyAt, deadline] = [clampTime(readyAt) || readClock(), clampTime(deadline)];
    const [id, tenant] = [randomBytes(idSize), Buffer.from(this.#tenant)];
    const job = { id, state: State.ready, attempt: 0, maxAttempts, uncountedClaims: 0, readyAt, deadline, endedAt: 0n, tenant, payload };
    const record = buildPut(this.#encodeJobKey(id), encodeJob(job), { expectAbsent: true });
    await this.#gateway.commitWrites([record, ...this.#buildInsertion(State.ready, readyAt, id, 0, payload.length)]);
    return job;
  }

  /**
   * Waits on a watch of all partitions until it has claimed a job, and returns a lease of which at least half remains:
   * { job, expiry, token, partition, entryKey }. The job's counters and its next ready entry use partition, that of the claimed entry, entryKey.
   * A claim that it commits but does not return is no attempt: it is undone in the background while the process runs.
   */
  async waitAndClaim() {
    await this.#refreshPartitionCount();
    const firstPartition = performance.now() >= this.#guessTime ? randomInt(this.#partitionCount) : await this.#waitForJob();
    let duration = this.#leaseDuration;
    for (let partition = firstPartition; ; partition = await this.#waitForJob()) {
      let lease = await this.#gateway.runTransaction((txn) => this.#claimJob(txn, partition, duration));
      while (lease && lease.expiry - readClock() < this.#leaseDuration / 2n) {
        duration *= 2n; // Otherwise no lease would be returned while every commit is slow.
        lease = await this.#renewOrRelease(lease, duration);
      }
      if (lease) return lease;
    }
  }

  /**
   * Sends a heartbeat and updates lease.expiry, or throws LeaseLostError. Await it before any other use of lease.
   * @param {Lease} lease @param {bigint} [duration]
   */
  async renewLease(lease, duration = this.#leaseDuration) {
    const { id } = lease.job;
    const expiry = readClock() + duration;
    const leaseKey = this.#encodeLeaseKey(id);
    const mutations = [
      buildPut(leaseKey, encodeLease({ ...lease, expiry }), { expectedBytes: encodeBase64(encodeLease(lease)) }),
      buildDelete(this.#encodeEntryKey(State.running, lease.expiry, id, lease.partition)),
      this.#buildEntry(State.running, expiry, id, lease.partition),
    ];
    while (!(await this.#commitUnderLease(lease, State.running, mutations, leaseKey)));
    lease.expiry = expiry;
  }

  /**
   * Makes the job finished, or throws LeaseLostError.
   * @param {Lease} lease
   */
  async completeJob(lease) {
    await this.#endAttempt(lease, (job) => ({ ...job, state: State.finished, endedAt: readClock() }));
  }

  /**
   * Makes the job ready after delayMs, or dead if it cannot run then, or throws LeaseLostError.
   * @param {Lease} lease @param {number} delayMs
   */
  async retryJob(lease, delayMs) {
    const now = readClock();
    const readyAt = clampTime(now + convertToNanoseconds(delayMs));
    // A dead job gets readyAt too, which applies if the release of an earlier claim revives it.
    await this.#endAttempt(lease, (job) => requeueOrExpire({ ...job, readyAt }, readyAt, now));
  }

  async #refreshPartitionCount() {
    if (await this.#countRead.startIfDue()) {
      await this.#discoverPartitions();
      await this.#checkOutage();
    }
    if (this.#passedEntries.pollRecovery()) this.#resumeKeys.clear();
  }

  /** Raises the partition count, and returns false if the stored one is locked or unavailable. */
  async #readPartitionCount() {
    const keys = [`${this.#prefix}{p}${this.#tenant}`, `${this.#prefix}v{p}`];
    const gateway = this.#backgroundGateway;
    const read = await gateway.runTransaction((txn) => gateway.tryCall("Read", { txn, keys, format: "INTEGER" }));
    if (!read) return false;
    const [count, marker] = getEntries(read).map((entry) => Number(entry.integer ?? 0));
    this.#partitionCount = Math.max(this.#partitionCount, count);
    this.#isMigrated = discoveredMarkers.includes(marker);
    return true;
  }

  /** Lets claims return to the entries that were reserved when a later one was passed, and after an outage to the passed ones. */
  async #checkOutage() {
    this.#resumeKeys.clear();
    if (this.#unavailableKeys && (await this.#gateway.probeKeys(this.#unavailableKeys))) this.#unavailableKeys = undefined;
    if (!this.#unavailableKeys) this.#passedEntries.clearEntries();
  }

  /** @param {number} partition @param {Buffer} entryKey @param {Buffer[]} unavailableKeys */
  #passEntry(partition, entryKey, unavailableKeys) {
    this.#passedEntries.addEntry(entryKey, unavailableKeys);
    this.#resumeKeys.set(partition, concatenateBytes(entryKey, [0]));
    this.#unavailableKeys = unavailableKeys;
  }

  /**
   * Returns a key on each shard of the job's records, its counters, and its entries in the indexes of states.
   * @param {Buffer} id @param {number} partition @param {...number} states
   */
  #listShardKeys(id, partition, ...states) {
    const prefixes = [this.#formatCounterPrefix(partition), ...states.map((state) => this.#formatIndexPrefix(state, id, partition))];
    return [this.#encodeJobKey(id), this.#encodeLeaseKey(id), ...prefixes.map((prefix) => Buffer.from(prefix))];
  }

  /** Finds the partitions of the first version, which stored no count but left a counter in each. A restore can add them at any time. */
  async #discoverPartitions() {
    if (!(this.#discovery.hasSucceeded && this.#isMigrated)) await this.#discovery.startIfDue();
  }

  /**
   * Raises the partition count, and returns false if a shard is unavailable.
   * @param {string} txn
   */
  async #scanCounters(txn) {
    const tag = `${this.#prefix}{c`;
    const request = { txn, startBytes: encodeBase64(Buffer.from(`${tag}1`)), end: `${tag}:`, limit: 1000, keysOnly: true, format: "BYTES" };
    for (;;) {
      const scan = await this.#backgroundGateway.tryCall("Scan", request);
      if (!scan) return false;
      const keys = getEntries(scan).map((entry) => Buffer.from(entry.keyBytes, "base64"));
      for (const key of keys) {
        const [, digits, tenant] = /^(\d+):(.+)\}[rxfd]$/s.exec(key.toString().slice(tag.length)) ?? [];
        if (tenant === this.#tenant && Number(digits) < maxPartitionCount) this.#partitionCount = Math.max(this.#partitionCount, Number(digits) + 1);
      }
      if (!scan.cursor) return true;
      // Each page has its own snapshot, since a long scan could outlast one.
      Object.assign(request, { txn: "", startBytes: encodeBase64(concatenateBytes(keys[keys.length - 1], [0])) });
    }
  }

  /** Returns a partition that has a due entry. */
  async #waitForJob() {
    for (;;) {
      await this.#refreshPartitionCount();
      // A Wait that includes an unavailable shard outlasts its timeout by seconds, which would delay the next poll.
      const probeTimeoutMs = this.#resumeKeys.size ? passedHeadPollMs + this.#gateway.getProbeTimeoutMs() : undefined;
      const watched = this.#selectWatchedPartitions();
      const reply = await this.#gateway.repeatCall("Wait", () => this.#buildWait(watched), { isOptional: true, probeTimeoutMs });
      if (reply?.fired) {
        this.#partitionCount = Math.max(this.#partitionCount, watched.first + reply.index + 1);
        return watched.first + reply.index;
      }
    }
  }

  /** Returns the partitions of the next Wait, and whether it omits some. Those of a long tenant do not fit one request. */
  #selectWatchedPartitions() {
    const watchCount = Math.min(this.#partitionCount + (this.#countRead.hasSucceeded ? 0 : extraWatchCount), maxPartitionCount);
    const prefixSize = Buffer.byteLength(JSON.stringify(this.#formatReadyPrefix(watchCount)));
    const maxCount = Math.floor(maxWaitSize / (3 * prefixSize + 200)); // A range has two keys in base64.
    const first = maxCount < watchCount && this.#nextWatchedPartition < watchCount ? this.#nextWatchedPartition : 0;
    this.#nextWatchedPartition = first + maxCount;
    return { first, count: Math.min(maxCount, watchCount - first), isPartial: maxCount < watchCount };
  }

  /**
   * Returns a Wait request with the current time, which ends when the partition count expires.
   * @param {{ first: number, count: number, isPartial: boolean }} watched
   */
  #buildWait({ first, count, isPartial }) {
    const now = readClock();
    const watches = Array.from({ length: count }, (_, index) => this.#buildWatch(first + index, now));
    const timeoutMs = 1 + Math.max(0, Math.floor(this.#countRead.dueTime - performance.now()));
    return { watches, timeoutMs: this.#resumeKeys.size || isPartial ? Math.min(timeoutMs, passedHeadPollMs) : timeoutMs };
  }

  /** @param {number} partition @param {bigint} now */
  #buildWatch(partition, now) {
    // nowNs requires the whole prefix, for which the passed entries would fire.
    if (this.#resumeKeys.has(partition)) return this.#buildDueRange(partition, now);
    return { prefix: this.#formatReadyPrefix(partition), nowNs: String(now) };
  }

  /**
   * Returns the range of the entries that are due at now and follow the passed ones.
   * @param {number} partition @param {bigint} now
   */
  #buildDueRange(partition, now) {
    const prefix = Buffer.from(this.#formatReadyPrefix(partition));
    const start = this.#resumeKeys.get(partition) ?? prefix;
    const [, end] = [concatenateBytes(prefix, encodeTime(now + 1n)), concatenateBytes(start, [0])].sort(Buffer.compare);
    return { startBytes: encodeBase64(start), endBytes: encodeBase64(end) };
  }

  /**
   * Returns undefined if no entry is due, or if the first one was invalid, has expired, or needs an unavailable shard.
   * @param {string} initialTxn @param {number} partition @param {bigint} duration
   * @returns {Promise<Lease | void>}
   */
  async #claimJob(initialTxn, partition, duration) {
    // The end of the current millisecond: the scan must include the entry for which a watch has fired.
    const entry = await this.#scanFirstEntry(initialTxn, partition, readClock() + 999_999n);
    if (!entry) return undefined;
    const { txn } = entry;
    const id = entry.key.subarray(-idSize);
    // A rerun has an initialTxn. Its Commit may have been aborted for an unavailable shard.
    const suspectsOutage = initialTxn || this.#unavailableKeys || !this.#discovery.hasSucceeded;
    const keys = this.#listShardKeys(id, partition, State.running, State.finished);
    if (suspectsOutage && !(await this.#gateway.probeKeys(keys))) return this.#passEntry(partition, entry.key, keys);
    const read = await this.#gateway.tryCall("Read", { txn, keysBytes: [encodeBase64(this.#encodeJobKey(id))], format: "BYTES" });
    if (!read) return this.#passEntry(partition, entry.key, keys);
    // The calls above may have been repeated through an outage, so the deadline and the lease need a new time.
    const { lease, mutations } = this.#buildClaim(entry.key, partition, read.entries[0], entry.readyAt, readClock() + 999_999n, duration);
    if (suspectsOutage && !lease) {
      const deadKeys = this.#listShardKeys(id, partition, State.dead);
      if (!(await this.#gateway.probeKeys(deadKeys))) return this.#passEntry(partition, entry.key, deadKeys);
    }
    mutations.push(...this.#buildRemoval(State.ready, entry.key, partition));
    const commit = { txn, readTokens: [entry.readToken, read.readToken], mutations };
    try {
      await this.#gateway.commitTransaction(commit, this.#encodeLeaseKey(id), convertToMilliseconds(readClock() + this.#leaseDuration));
    } catch (error) {
      if (error instanceof OutcomeUnknownError) {
        if (lease) this.#startRelease(lease, { undecidedTxn: txn });
        return this.#passEntry(partition, entry.key, keys);
      }
      if (hasCode(error, "out_of_range") && lease) this.#startRelease(lease); // The claim may have committed.
      return pauseOrThrow(error);
    }
    return lease;
  }

  /**
   * Returns lease, or undefined if its job is overdue or the renewal has failed.
   * @param {Lease} lease @param {bigint} duration @returns {Promise<Lease | void>}
   */
  async #renewOrRelease(lease, duration) {
    try {
      if (!isOverdueAt(lease.job, readClock())) {
        await this.renewLease(lease, duration);
        return lease;
      }
    } catch (error) {
      if (!(error instanceof LeaseLostError)) throw error;
    }
    return this.#startRelease(lease, { knownState: "COMMITTED" });
  }

  /**
   * Undoes the claim of lease in the background, through any outage. undecidedTxn is the claim's, if an Abort may tell its state.
   * @param {Lease} lease @param {{ knownState?: string, undecidedTxn?: string }} [options]
   */
  #startRelease(lease, { knownState, undecidedTxn } = {}) {
    /** @param {Gateway} gateway */
    const releaseClaim = async (gateway) => {
      const state = undecidedTxn ? await gateway.decideTransaction(undecidedTxn).catch(() => {}) : knownState; // A transaction whose outcome has expired is decided too.
      if (state === "ABORTED") return undefined;
      for (;;) {
        try {
          return await gateway.runTransaction((txn) => this.#commitRelease(gateway, txn, lease, state === "COMMITTED"));
        } catch (error) {
          await pauseOrThrow(error);
        }
      }
    };
    releaseClaim(new Gateway(this.#gateway.endpoints)).catch(console.error);
  }

  /**
   * Is idempotent: it removes lease.token from the lease or from the revocation list.
   * @param {Gateway} gateway @param {string} txn @param {Lease} lease @param {boolean} isCommitted
   */
  async #commitRelease(gateway, txn, { job: claimed, token, partition, entryKey }, isCommitted) {
    const [{ id }, now] = [claimed, readClock()];
    const keys = [this.#encodeJobKey(id), this.#encodeLeaseKey(id), this.#encodeRevocationsKey(id)];
    const [jobKey, leaseKey, revocationsKey] = keys;
    const read = await gateway.callMethod("Read", { txn, keysBytes: keys.map(encodeBase64), format: "BYTES" });
    const [record, storedLease, revocations] = decodeValues(read);
    const stored = decodeJob(id, record);
    if (!stored?.attempt || !stored.tenant.equals(claimed.tenant) || !stored.payload.equals(claimed.payload)) return;
    const tokenOffset = revocations.indexOf(token);
    const readyKey = stored.readyAt === claimed.readyAt ? entryKey : undefined; // The job keeps its position.
    let job = uncountAttempt(stored);
    /** @type {Message[]} */
    let mutations;
    if (stored.state === State.running && token.equals(storedLease.subarray(leaseTokenOffset, leaseTokenOffset + tokenSize))) {
      const storedExpiry = storedLease.readBigUInt64BE(leaseExpiryOffset); // A renewal may have committed.
      job = requeueOrExpire(job, now, now);
      mutations = [buildDelete(leaseKey), ...this.#buildMove(State.running, storedExpiry, job, partition, readyKey)];
    } else if (revocations.length ? tokenOffset % tokenSize === revocationsHeaderSize : isCommitted && isExpiredByRevocationOf(stored, claimed)) {
      const remaining = concatenateBytes(revocations.subarray(0, tokenOffset), revocations.subarray(tokenOffset + tokenSize));
      mutations = [remaining.length > revocationsHeaderSize ? buildPut(revocationsKey, remaining) : buildDelete(revocationsKey)];
      if (stored.state === State.dead && !canRunAt(stored, now) && canRunAt(job, now) && canRunAt(job, job.readyAt)) {
        job = { ...job, state: State.ready, endedAt: 0n };
        mutations.push(...this.#buildMove(State.dead, stored.endedAt, job, partition, readyKey));
      }
    } else {
      return;
    }
    await gateway.commitTransaction({ txn: read.txn, readTokens: [read.readToken], mutations: [buildPut(jobKey, encodeJob(job)), ...mutations] });
  }

  /**
   * Returns { txn, readToken, key, readyAt }, or undefined if no entry is due.
   * @param {string} txn @param {number} partition @param {bigint} now
   */
  async #scanFirstEntry(txn, partition, now) {
    const prefixSize = Buffer.byteLength(this.#formatReadyPrefix(partition));
    const request = { txn, ...this.#buildDueRange(partition, now), limit: 1, skipLocked: true, format: "BYTES" };
    for (;;) {
      const scan = await this.#gateway.tryCall("Scan", request);
      if (!scan) this.#guessTime = performance.now() + guessPauseMs;
      if (!scan?.entries.length) return undefined;
      const key = Buffer.from(scan.entries[0].keyBytes, "base64");
      const suffix = key.subarray(prefixSize);
      const isEntry = readySuffixSizes.includes(suffix.length); // Any other key belongs to a queue with a shorter prefix.
      if (this.#passedEntries.hasEntry(key)) this.#resumeKeys.set(partition, concatenateBytes(key, [0]));
      else if (isEntry) return { txn: scan.txn, readToken: scan.readToken, key, readyAt: suffix.readBigUInt64BE() };
      Object.assign(request, { txn: scan.txn, cursor: scan.cursor });
    }
  }

  /**
   * Returns the lease, if any, and the mutations that accompany the removal of the ready entry.
   * @param {Buffer} entryKey @param {number} partition @param {Message} record @param {bigint} readyAt
   * @param {bigint} now @param {bigint} duration @returns {{ lease?: Lease, mutations: Message[] }}
   */
  #buildClaim(entryKey, partition, record, readyAt, now, duration) {
    const id = entryKey.subarray(-idSize);
    if (record.valueBytes === undefined) return { mutations: [] };
    const job = decodeJob(id, Buffer.from(record.valueBytes, "base64"));
    if (!job) return { mutations: this.#buildInsertion(State.dead, now, id, partition) };
    if (job.state !== State.ready || job.tenant.toString() !== this.#tenant || job.readyAt !== readyAt) return { mutations: [] };
    const jobKey = this.#encodeJobKey(id);
    if (!canRunAt(job, now)) {
      const expired = { ...job, state: State.dead, endedAt: now };
      return { mutations: [buildPut(jobKey, encodeJob(expired)), ...this.#buildInsertion(State.dead, now, id, partition)] };
    }
    const running = { ...job, state: State.running, attempt: job.attempt + 1 };
    const lease = { job: running, expiry: now + duration, token: randomBytes(tokenSize), partition, entryKey };
    const records = [buildPut(jobKey, encodeJob(running)), buildPut(this.#encodeLeaseKey(id), encodeLease(lease))];
    return { lease, mutations: [...records, ...this.#buildInsertion(State.running, lease.expiry, id, partition)] };
  }

  /**
   * Stores endJob(lease.job). The record has a condition too, since the release of an earlier claim changes it under any lease.
   * @param {Lease} lease @param {(job: Job) => Job} endJob
   */
  async #endAttempt(lease, endJob) {
    for (;;) {
      const job = endJob(lease.job);
      const mutations = [
        buildPut(this.#encodeJobKey(job.id), encodeJob(job), { expectedBytes: encodeBase64(encodeJob(lease.job)) }),
        buildDelete(this.#encodeLeaseKey(job.id), { expectedBytes: encodeBase64(encodeLease(lease)) }),
        ...this.#buildMove(State.running, lease.expiry, job, lease.partition),
      ];
      if (await this.#commitUnderLease(lease, job.state, mutations)) return;
    }
  }

  /**
   * Returns false if it has written nothing and the lease may still be held. It has then updated lease.job.
   * @param {Lease} lease @param {number} nextState @param {Message[]} mutations
   * @param {Buffer} [nextPrimary]
   */
  async #commitUnderLease(lease, nextState, mutations, nextPrimary) {
    const checkRerun = async () => {
      const keys = this.#listShardKeys(lease.job.id, lease.partition, State.running, nextState);
      if (readClock() > lease.expiry && !(await this.#gateway.probeKeys(keys))) {
        this.#unavailableKeys = keys;
        throw new LeaseLostError("the lease has expired while a shard of its job is unavailable");
      }
    };
    try {
      await this.#gateway.commitWrites(mutations, nextPrimary, checkRerun, convertToMilliseconds(lease.expiry));
      return true;
    } catch (error) {
      if (error instanceof OutcomeUnknownError) throw new LeaseLostError(`the lease has expired while ${error.message}`, { cause: error });
      if (!(error instanceof GatewayError)) throw error;
      if (error.code !== "failed_precondition" && !isTemporary(error)) throw error; // The latter can hide a failed condition.
      const job = await this.#readLeasedJob(lease, checkRerun);
      const isUnchanged = job && encodeJob(job).equals(encodeJob(lease.job));
      if (isUnchanged && isTemporary(error)) await sleep(repeatDelayMs);
      else if (!job || isUnchanged) throw new LeaseLostError(error.message, { cause: error });
      lease.job = job;
      return false;
    }
  }

  /**
   * Returns the stored job, or undefined unless it is running under lease.
   * @param {Lease} lease @param {() => Promise<void>} checkRerun
   */
  async #readLeasedJob(lease, checkRerun) {
    const request = { keysBytes: [this.#encodeJobKey(lease.job.id), this.#encodeLeaseKey(lease.job.id)].map(encodeBase64), format: "BYTES" };
    let read;
    while (!(read = await this.#gateway.runTransaction(() => this.#gateway.tryCall("Read", request)))) await checkRerun();
    const [record, storedLease] = decodeValues(read);
    const job = decodeJob(lease.job.id, record);
    return job?.state === State.running && storedLease.equals(encodeLease(lease)) ? job : undefined;
  }

  /**
   * Replaces the entry in the index of state, which is not ready, with that of job, which is not running. A ready job gets readyKey, if set.
   * @param {number} state @param {bigint} time @param {Job} job @param {number} partition
   * @param {Buffer} [readyKey]
   */
  #buildMove(state, time, job, partition, readyKey) {
    const [nextTime, nextKey] = job.state === State.ready ? [job.readyAt, readyKey] : [job.endedAt];
    return [
      ...this.#buildRemoval(state, this.#encodeEntryKey(state, time, job.id, partition), partition),
      ...this.#buildInsertion(job.state, nextTime, job.id, partition, job.payload.length, nextKey),
    ];
  }

  /**
   * @param {number} state @param {bigint} time @param {Buffer} id @param {number} partition
   * @param {number} [payloadSize] @param {Buffer} [entryKey]
   */
  #buildInsertion(state, time, id, partition, payloadSize = 0, entryKey = undefined) {
    return [this.#buildEntry(state, time, id, partition, payloadSize, entryKey), this.#buildCounterAdd(state, partition, 1)];
  }

  /** @param {number} state @param {Buffer} entryKey @param {number} partition */
  #buildRemoval(state, entryKey, partition) {
    return [buildDelete(entryKey), this.#buildCounterAdd(state, partition, -1)];
  }

  /**
   * @param {number} state @param {bigint} time @param {Buffer} id @param {number} partition
   * @param {number} [payloadSize] @param {Buffer} [entryKey]
   */
  #buildEntry(state, time, id, partition, payloadSize = 0, entryKey = undefined) {
    const isSized = state === State.ready && payloadSize > maxUnsizedPayloadSize;
    const header = isSized ? concatenateBytes("{\x03", encodeUint32(payloadSize)) : "{\x02";
    return buildPut(entryKey ?? this.#encodeEntryKey(state, time, id, partition), concatenateBytes(header, this.#tenant));
  }

  /** @param {number} state @param {number} partition @param {number} delta */
  #buildCounterAdd(state, partition, delta) {
    return { key: this.#formatCounterPrefix(partition) + stateLetters[state], add: delta };
  }

  /** @param {Buffer} id */
  #encodeRevocationsKey(id) {
    return concatenateBytes(`${this.#prefix}}{f${selectPartition(id, sharedPartitionCount)}}`, id);
  }

  /** @param {Buffer} id */
  #encodeJobKey(id) {
    return concatenateBytes(this.#prefix, "j", id);
  }

  /** @param {Buffer} id */
  #encodeLeaseKey(id) {
    return concatenateBytes(this.#prefix, "l", id);
  }

  /** @param {number} partition */
  #formatReadyPrefix(partition) {
    return `${this.#prefix}{r${partition}:${this.#tenant}}`;
  }

  /** @param {number} partition */
  #formatCounterPrefix(partition) {
    return `${this.#prefix}}{c${partition}:${this.#tenant}}`;
  }

  /** @param {number} state @param {Buffer} id @param {number} readyPartition */
  #formatIndexPrefix(state, id, readyPartition) {
    if (state === State.ready) return this.#formatReadyPrefix(readyPartition);
    return `${this.#prefix}{${stateLetters[state]}${selectPartition(id, sharedPartitionCount)}}`;
  }

  /** @param {number} state @param {bigint} time @param {Buffer} id @param {number} readyPartition */
  #encodeEntryKey(state, time, id, readyPartition) {
    const sequence = state === State.ready ? encodeTime(this.#advanceSequence()) : [];
    return concatenateBytes(this.#formatIndexPrefix(state, id, readyPartition), encodeTime(time), sequence, id);
  }

  #advanceSequence() {
    const now = readClock();
    this.#sequence = now > this.#sequence ? now : this.#sequence + 1n;
    return this.#sequence;
  }
}
