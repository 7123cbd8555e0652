// Enqueues jobs and claims them with concurrent workers, through the gateway's HTTP/JSON API.
// Usage: node claim_jobs.mjs JOB_COUNT HOST:PORT...
import { setTimeout as sleep } from "node:timers/promises";

const [jobCount, ...endpoints] = process.argv.slice(2);
const workerCount = 16;

// Sends one request, and repeats it on another node until it gets an answer.
async function callGateway(method, request) {
  for (;;) {
    const endpoint = endpoints[Math.floor(Math.random() * endpoints.length)];
    const reply = await fetch(`http://${endpoint}/primakv.gateway.v1.Gateway/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(request),
    }).then((response) => response.json()).catch(() => ({ code: "unavailable" }));
    if (!reply.code) return reply;
    if (reply.code !== "unavailable") throw Object.assign(new Error(reply.message), { code: reply.code });
    await sleep(20);
  }
}

// Reruns body until its transaction is not aborted.
async function runTransaction(body) {
  for (;;) {
    try {
      return await body((await callGateway("Begin", {})).txn);
    } catch (error) {
      if (error.code !== "aborted") throw error;
      await sleep(Math.random() * 10);
    }
  }
}

// Returns the name of the claimed job, or undefined if no job is free.
function claimJob(worker) {
  return runTransaction(async (txn) => {
    const { entries: [job], readToken } = await callGateway("Scan", { txn, prefix: "{queue}/", limit: 1, skipLocked: true });
    if (!job) return undefined;
    await callGateway("Commit", {
      txn,
      readTokens: [readToken],
      mutations: [
        { key: job.key, delete: true },
        { key: `claimed/${job.value}`, put: worker },
        { key: "claim-count", add: 1 },
      ],
    });
    return job.value;
  });
}

async function runWorker(worker) {
  for (;;) {
    const job = await claimJob(worker);
    if (job) {
      console.log(`claimed/${job}\t${worker}`);
    } else if ((await runTransaction((txn) => callGateway("Scan", { txn, prefix: "{queue}/", limit: 1 }))).entries.length === 0) {
      return; // Unlike a skip-locked scan, this one proves that the queue is empty.
    }
  }
}

const mutations = Array.from({ length: jobCount }, (_, index) => ({ key: `{queue}/${index}`, put: `job${index}` }));
await runTransaction((txn) => callGateway("Commit", { txn, noReads: true, mutations }));
await Promise.all(Array.from({ length: workerCount }, (_, index) => runWorker(`worker${index}`)));
