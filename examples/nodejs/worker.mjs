// Enqueues or runs jobs whose payload is a JSON array of lines to print.
import { createInterface } from "node:readline";

import { Gateway } from "./gateway.mjs";
import { LeaseLostError, Queue } from "./jobqueue.mjs";

/** @import { Job, Lease } from "./jobqueue.mjs" */

const maxAttempts = 3;
const retryDelayMs = 100;

/** @param {Queue} queue */
async function enqueueJobs(queue) {
  for await (const line of createInterface({ input: process.stdin })) {
    await queue.enqueueJob(Buffer.from(line), { maxAttempts });
  }
}

/**
 * The application's work. It must call sendHeartbeat more often than the lease expires.
 * @param {Job} job @param {() => Promise<void>} sendHeartbeat
 */
async function runJob(job, sendHeartbeat) {
  for (const line of JSON.parse(job.payload.toString())) {
    console.log(line);
    await sendHeartbeat();
  }
}

/** @param {Queue} queue @param {Lease} lease */
async function runAttempt(queue, lease) {
  const { job } = lease;
  try {
    await runJob(job, () => queue.renewLease(lease));
  } catch (error) {
    if (error instanceof LeaseLostError) throw error;
    console.error(`attempt ${job.attempt} of job ${job.id.toString("hex")} failed: ${JSON.stringify(String(error))}`);
    return queue.retryJob(lease, retryDelayMs * job.attempt);
  }
  return queue.completeJob(lease);
}

/** @param {Queue} queue */
async function runJobs(queue) {
  for (;;) {
    const lease = await queue.waitAndClaim();
    try {
      await runAttempt(queue, lease);
    } catch (error) {
      if (!(error instanceof LeaseLostError)) throw error;
      console.error(`the lease of job ${lease.job.id.toString("hex")} was revoked`);
    }
  }
}

const [command, prefix, tenant, ...endpoints] = process.argv.slice(2);
const runCommand = new Map([["enqueue", enqueueJobs], ["run", runJobs]]).get(command);
if (!runCommand || endpoints.length === 0) {
  console.error("usage: node worker.mjs enqueue|run PREFIX TENANT HOST:PORT...\nenqueue reads one payload per line of standard input");
  process.exit(2);
}
await runCommand(new Queue(new Gateway(endpoints), prefix, tenant));
