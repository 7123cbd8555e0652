// Claims one job with a lease of 1 s, and completes it. The arguments are the prefix, the tenant and the endpoint.
import { Gateway } from "../../../examples/nodejs/gateway.mjs";
import { Queue } from "../../../examples/nodejs/jobqueue.mjs";

const [prefix, tenant, ...endpoints] = process.argv.slice(2);
const queue = new Queue(new Gateway(endpoints), prefix, tenant, 1000);
await queue.completeJob(await queue.waitAndClaim());
process.exit(0);
