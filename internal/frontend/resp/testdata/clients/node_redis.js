import assert from "node:assert/strict";
import { createClient, WatchError } from "redis";

const [first, second] = await Promise.all(
  process.argv.slice(2).map((address) => createClient({ url: `redis://${address}` }).connect()),
);
const key = "node-redis";

const token = await first.sendCommand(["ROAM.ACQUIRE", key]);
assert.equal(await first.sendCommand(["ROAM.FENCED", token, "HSET", key, "count", "1"]), 1);
await second.sendCommand(["ROAM.ACQUIRE", key]);
await assert.rejects(first.sendCommand(["ROAM.FENCED", token, "DEL", key]), /FENCED/);

assert.deepEqual(await Promise.all([1, 2].map(() => second.hIncrBy(key, "count", 1))), [2, 3]);
assert.deepEqual(await first.multi().hIncrBy(key, "count", 1).expire(key, 3600).exec(), [4, 1]);
await first.watch(key);
await second.hSet(key, "resume", "abc");
await assert.rejects(first.multi().del(key).exec(), WatchError);

assert.deepEqual({ ...(await first.hGetAll(key)) }, { count: "4", resume: "abc" });
assert.equal(await first.get("missing"), null);
const keys = [];
for await (const page of first.scanIterator({ MATCH: key })) keys.push(...page);
assert.deepEqual(keys, [key]);

await Promise.all([first.close(), second.close()]);
console.log("passed");
