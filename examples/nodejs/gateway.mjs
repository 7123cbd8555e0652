// A client of PrimaKV's HTTP/JSON gateway. See docs/gateway.md.
import { randomInt } from "node:crypto";
import http from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {Record<string, any>} Message A request or a response, or a part of one. */
/** @typedef {{ response?: http.IncomingMessage, content?: string, isTimedOut?: boolean }} HttpResult */

const callTimeoutMs = 20_000; // Above the gateway's own limit of 15 s.
const retryDelayMs = 20;
const nextTxnLifetimeMs = 10_000;
// The timeout of probeKeys is baseProbeTimeoutMs plus probeLatencyFactor times the latency of the latest Read or Scan.
const baseProbeTimeoutMs = 250;
const probeLatencyFactor = 4;

/** The shard of a transaction's primary key is unavailable after the commit's deadline. The commit may have taken effect. */
export class OutcomeUnknownError extends Error {}

/** An error response. retryToken is undefined unless a Commit was aborted. */
export class GatewayError extends Error {
  /**
   * @param {string} code @param {string} message @param {string} [retryToken]
   * @param {boolean} [isDiskFull]
   */
  constructor(code, message, retryToken, isDiskFull = false) {
    super(`${code}: ${message}`);
    this.code = code;
    this.retryToken = retryToken;
    this.isDiskFull = isDiskFull;
  }
}

/** @param {unknown} error @param {string} code @returns {error is GatewayError} */
export const hasCode = (error, code) => error instanceof GatewayError && error.code === code;

/**
 * Sends a GET if body is undefined, and otherwise a POST. Resolves to { response, content }, or to { isTimedOut: true }.
 * @param {URL} url @param {string | undefined} body @param {number} timeout
 * @returns {Promise<HttpResult>}
 */
function sendRequest(url, body, timeout) {
  return new Promise((resolve, reject) => {
    const request = http.request(url, { method: body === undefined ? "GET" : "POST", headers: { "Content-Type": "application/json" }, timeout });
    request.on("response", (response) => text(response).then((content) => resolve({ response, content }), reject));
    request.on("timeout", () => {
      resolve({ isTimedOut: true });
      request.destroy();
    });
    request.on("error", reject).end(body);
  });
}

/** @returns {HttpResult} */
const getNoResponse = () => ({});

/** A connection to one node at a time. Give each concurrent worker its own, since it holds one nextTxn. */
export class Gateway {
  #urls;
  #urlIndex;
  /** @type {{ txn: string, expiry: number } | undefined} */
  #nextTxn;
  #readLatencyMs = 0;

  /** @param {string[]} endpoints */
  constructor(endpoints) {
    this.endpoints = endpoints;
    this.#urls = endpoints.map((endpoint) => new URL(`http://${endpoint}/primakv.gateway.v1.Gateway/`));
    this.#urlIndex = randomInt(endpoints.length);
  }

  /**
   * Sends request, and repeats it on the next node until one answers.
   * @param {string} method @param {Message} request
   */
  callMethod(method, request) {
    return /** @type {Promise<Message>} */ (this.repeatCall(method, () => request)); // Only an optional call returns undefined.
  }

  /**
   * Like callMethod, but returns undefined if a node answers "unavailable".
   * @param {string} method @param {Message} request
   */
  tryCall(method, request) {
    return this.repeatCall(method, () => request, { isOptional: true });
  }

  getProbeTimeoutMs() {
    return Math.ceil(baseProbeTimeoutMs + probeLatencyFactor * this.#readLatencyMs);
  }

  /**
   * Returns whether the shards of keys answer, without waiting seconds for the code "unavailable".
   * @param {Buffer[]} keys @param {number} [probeTimeoutMs]
   */
  async probeKeys(keys, probeTimeoutMs = this.getProbeTimeoutMs()) {
    const request = { keysBytes: keys.map((key) => key.toString("base64")), format: "BYTES" };
    return Boolean(await this.runTransaction(() => this.repeatCall("Read", () => request, { isOptional: true, probeTimeoutMs })));
  }

  /**
   * Like callMethod, with a new result of buildRequest() for each attempt. Returns undefined after probeTimeoutMs.
   * @param {string} method @param {() => Message} buildRequest
   * @param {{ isOptional?: boolean, probeTimeoutMs?: number }} [options]
   * @returns {Promise<Message | undefined>}
   */
  async repeatCall(method, buildRequest, { isOptional = false, probeTimeoutMs } = {}) {
    for (;;) {
      const body = JSON.stringify(buildRequest());
      const [url, startTime] = [new URL(method, this.#urls[this.#urlIndex]), performance.now()];
      // A missing response is equivalent to the code "unavailable".
      const { response, content = "", isTimedOut } = await sendRequest(url, body, probeTimeoutMs ?? callTimeoutMs).catch(getNoResponse);
      if (response) {
        if (response.headers["content-type"] !== "application/json") {
          throw new GatewayError("unknown", `HTTP status ${response.statusCode}: ${content}`);
        }
        const reply = JSON.parse(content);
        if (response.statusCode === 200) {
          if (method === "Read" || method === "Scan") this.#readLatencyMs = performance.now() - startTime;
          return reply;
        }
        if (reply.code !== "unavailable") {
          const retryToken = response.headers["primakv-retry-token"]?.toString();
          throw new GatewayError(reply.code, reply.message, retryToken, "primakv-disk-full" in response.headers);
        }
      }
      await this.#switchNode();
      await sleep(retryDelayMs);
      if (isOptional && (response || (isTimedOut && probeTimeoutMs))) return undefined;
    }
  }

  /** Moves to the next node that answers /healthz, since a call would wait callTimeoutMs for a silent one. If none does, that is the next node. */
  async #switchNode() {
    for (let attempt = 0; attempt <= this.#urls.length; attempt++) {
      this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;
      const url = new URL("/healthz", this.#urls[this.#urlIndex]);
      const { response } = await sendRequest(url, undefined, this.getProbeTimeoutMs()).catch(getNoResponse);
      if (response) return;
    }
  }

  /**
   * Returns body(txn), and reruns it with a new txn while it is aborted, unless checkRerun() throws.
   * A Read or Scan with an empty txn begins the transaction, which saves the call of Begin.
   * @template Result @param {(txn: string) => Promise<Result>} body @param {string} [txn]
   * @param {() => Promise<void>} [checkRerun] @returns {Promise<Result>}
   */
  async runTransaction(body, txn = "", checkRerun = undefined) {
    for (;;) {
      try {
        return await body(txn);
      } catch (error) {
        if (!hasCode(error, "aborted")) throw error;
        await checkRerun?.();
        txn = String((await this.callMethod("Begin", { retryToken: error.retryToken })).txn);
      }
    }
  }

  /**
   * Calls Commit. nextPrimary, if given, is a key that the next commitWrites is likely to write.
   * Throws OutcomeUnknownError if the outcome is unavailable after deadlineMs, in Unix milliseconds.
   * @param {Message} request @param {Buffer} [nextPrimary] @param {number} [deadlineMs]
   */
  async commitTransaction(request, nextPrimary, deadlineMs = Infinity) {
    const expiry = performance.now() + nextTxnLifetimeMs;
    const commit = { ...request, nextPrimaryBytes: nextPrimary?.toString("base64") };
    let outcome;
    while (!(outcome = await this.tryCall("Commit", commit))) await this.decideTransaction(request.txn, deadlineMs);
    this.#nextTxn = { txn: outcome.nextTxn, expiry };
  }

  /**
   * Aborts txn unless it has committed, so that a repeated Commit does not wait for an unavailable shard again. Returns the state.
   * @param {string} txn @param {number} [deadlineMs]
   */
  async decideTransaction(txn, deadlineMs = Infinity) {
    try {
      while (!(await this.tryCall("Abort", { txn }))) {
        // Abort is also unavailable while a lock remains on another shard, which does not affect the outcome.
        const outcome = await this.repeatCall("GetOutcome", () => ({ txn }), { isOptional: true, probeTimeoutMs: this.getProbeTimeoutMs() });
        if (outcome && outcome.state !== "PENDING") return outcome.state;
        if (Date.now() > deadlineMs) throw new OutcomeUnknownError(`the outcome of txn ${txn} is unavailable`);
      }
      return "ABORTED";
    } catch (error) {
      if (!hasCode(error, "failed_precondition")) throw error;
      return "COMMITTED";
    }
  }

  /**
   * Applies mutations exactly once: in one call within 10 s of a commit, otherwise in two.
   * @param {Message[]} mutations @param {Buffer} [nextPrimary] @param {() => Promise<void>} [checkRerun]
   * @param {number} [deadlineMs]
   */
  async commitWrites(mutations, nextPrimary, checkRerun, deadlineMs) {
    const next = this.#nextTxn;
    this.#nextTxn = undefined;
    const first = next?.txn && performance.now() < next.expiry ? next : await this.callMethod("Begin", {});
    await this.runTransaction((txn) => this.commitTransaction({ txn, noReads: true, mutations }, nextPrimary, deadlineMs), first.txn, checkRerun);
  }
}
