// The rounds of test/faulttest/client_libraries_test.go. Usage: rounds.js ioredis|node-redis ADDRESS PREFIX
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, address, prefix] = process.argv.slice(2);
const url = `redis://${address}`;
// Both libraries report a lost connection as an event, and then reconnect.
const client = (library === "ioredis" ? new Redis(url) : createClient({ url })).on("error", () => {});
if (library !== "ioredis") {
  await client.connect();
}

/** @type {(command: string[]) => Promise<unknown>} */
const sendCommand = (command) => (library === "ioredis" ? client.call(...command) : client.sendCommand(command));

/** @type {(key: string) => Promise<void>} */
async function runRound(key) {
  const commands = [["ROAM.ACQUIRE", `${key}:device`], ["INCR", `${key}:plain`], ["ROAM.ONCE", `once@${Date.now()}:id`, "INCR", `${key}:once`]];
  const replies = await Promise.allSettled(commands.map(sendCommand));
  await client.watch(`${key}:watched`);
  if ((await client.multi().set(`${key}:watched`, "1").exec()) === null) {
    throw new Error("the transaction had a conflict");
  }
  const failure = replies.find((reply) => reply.status === "rejected");
  if (failure) {
    throw failure.reason;
  }
}

for (let index = 0; ; index++) {
  console.log(await runRound(`${prefix}:${index}`).then(() => "OK", (error) => JSON.stringify(String(error))));
  await setTimeout(10);
}
