import assert from "node:assert/strict";
import Redis from "ioredis";

const [first, second] = process.argv.slice(2).map((address) => new Redis(`redis://${address}`));
const key = "ioredis";

const token = await first.call("ROAM.ACQUIRE", key);
assert.equal(await first.call("ROAM.FENCED", token, "HSET", key, "count", 1), 1);
await second.call("ROAM.ACQUIRE", key);
await assert.rejects(first.call("ROAM.FENCED", token, "DEL", key), /FENCED/);

assert.deepEqual(await second.pipeline().hincrby(key, "count", 1).hincrby(key, "count", 1).exec(), [[null, 2], [null, 3]]);
assert.deepEqual(await first.multi().hincrby(key, "count", 1).expire(key, 3600).exec(), [[null, 4], [null, 1]]);
await first.watch(key);
await second.hset(key, "resume", "abc");
assert.equal(await first.multi().del(key).exec(), null);

assert.deepEqual(await first.hgetall(key), { count: "4", resume: "abc" });
assert.equal(await first.get("missing"), null);
assert.deepEqual((await first.scanStream({ match: key }).toArray()).flat(), [key]);

await Promise.all([first.quit(), second.quit()]);
console.log("passed");
