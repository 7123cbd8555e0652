// A client of PrimaKV's HTTP/JSON gateway. See docs/gateway.md.
import { randomInt } from "node:crypto";
import http from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const callTimeoutMs = 20_000; // Above the gateway's own limit of 15 s.
const retryDelayMs = 20;
const nextTxnLifetimeMs = 10_000;

/** An error response. retryToken is undefined unless a Commit was aborted. */
export class GatewayError extends Error {
  constructor(code, message, retryToken) {
    super(`${code}: ${message}`);
    this.code = code;
    this.retryToken = retryToken;
  }
}

function postJSON(url, body) {
  return new Promise((resolve, reject) => {
    const request = http.request(url, { method: "POST", headers: { "Content-Type": "application/json" }, timeout: callTimeoutMs });
    request.on("response", (response) => text(response).then((content) => resolve({ response, content }), reject));
    request.on("timeout", () => request.destroy()).on("error", reject).end(body);
  });
}

/** A connection to one node at a time. Give each concurrent worker its own, since it holds one nextTxn. */
export class Gateway {
  #urls;
  #urlIndex;
  #nextTxn;

  constructor(endpoints) {
    this.#urls = endpoints.map((endpoint) => new URL(`http://${endpoint}/primakv.gateway.v1.Gateway/`));
    this.#urlIndex = randomInt(endpoints.length);
  }

  /** Sends request, and repeats it on the next node until one answers. */
  callMethod(method, request) {
    return this.repeatCall(method, () => request);
  }

  /** Like callMethod for a Read or Scan, but returns undefined if a node answers "unavailable". */
  tryCall(method, request) {
    return this.repeatCall(method, () => request, { isOptional: true });
  }

  /** Like callMethod, with a new result of buildRequest() for each attempt. */
  async repeatCall(method, buildRequest, { isOptional = false } = {}) {
    for (;;) {
      const body = JSON.stringify(buildRequest());
      // A missing response is equivalent to the code "unavailable".
      const { response, content } = await postJSON(new URL(method, this.#urls[this.#urlIndex]), body).catch(() => ({}));
      if (response) {
        if (response.headers["content-type"] !== "application/json") {
          throw new GatewayError("unknown", `HTTP status ${response.statusCode}: ${content}`);
        }
        const reply = JSON.parse(content);
        if (response.statusCode === 200) return reply;
        if (reply.code !== "unavailable") throw new GatewayError(reply.code, reply.message, response.headers["primakv-retry-token"]);
      }
      this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;
      await sleep(retryDelayMs);
      if (response && isOptional) return undefined;
    }
  }

  /**
   * Returns body(txn), and reruns it with a new txn while it is aborted.
   * A Read or Scan with an empty txn begins the transaction, which saves the call of Begin.
   */
  async runTransaction(body, txn = "") {
    for (;;) {
      try {
        return await body(txn);
      } catch (error) {
        if (error.code !== "aborted") throw error;
        ({ txn } = await this.callMethod("Begin", { retryToken: error.retryToken }));
      }
    }
  }

  /** Calls Commit. nextPrimary, if given, is a key that the next commitWrites is likely to write. */
  async commitTransaction(request, nextPrimary) {
    const expiry = performance.now() + nextTxnLifetimeMs;
    const { nextTxn } = await this.callMethod("Commit", { ...request, nextPrimaryBytes: nextPrimary?.toString("base64") });
    this.#nextTxn = { txn: nextTxn, expiry };
  }

  /** Applies mutations exactly once: in one call within 10 s of a commit, otherwise in two. */
  async commitWrites(mutations, nextPrimary) {
    const next = this.#nextTxn;
    this.#nextTxn = undefined;
    const first = next?.txn && performance.now() < next.expiry ? next : await this.callMethod("Begin", {});
    await this.runTransaction((txn) => this.commitTransaction({ txn, noReads: true, mutations }, nextPrimary), first.txn);
  }
}
