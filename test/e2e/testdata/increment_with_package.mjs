// Increments the key "counter" by a read and a put, and prints the values that it committed and its attempt count.
// Usage: node increment_with_package.mjs COMMIT_COUNT HOST:PORT...
import { Client } from "../../../clients/nodejs/src/index.js";

const [commitCount, ...endpoints] = process.argv.slice(2);
const client = new Client({ endpoints });
const values = [];
let attemptCount = 0;

async function incrementCounter(txn) {
  attemptCount++;
  const value = Number(await txn.get("counter")) + 1;
  txn.put("counter", String(value));
  return value;
}

while (values.length < Number(commitCount)) values.push(await client.runTransaction(incrementCounter, { contendedKey: "counter" }));
console.log(JSON.stringify({ values, attemptCount }));
