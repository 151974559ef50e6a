// Usage: throughput.js MODE ADDRESS SESSION_COUNT WRITE_COUNT VALUE_BYTES. It prints the seconds and the CPU seconds of the writes.
// Each session has one write in progress. MODE is "client", "bare", or "bare-with-id" for ioredis with request ids.
// A write is an HINCRBY if VALUE_BYTES is 0, and otherwise an HSET.
import { randomUUID } from 'node:crypto';
import { Redis } from 'ioredis';
import { connect } from 'roamkv';

const [mode, address, sessionCount, writeCount, valueBytes] = process.argv.slice(2);
const runId = randomUUID();
const client = mode === 'client' ? await connect(address) : undefined;
const redis = client ? undefined : new Redis(`redis://${address}`, { enableAutoPipelining: true });
// ioredis pipelines only the commands that it knows.
for (const name of ['roam.acquire', 'roam.fenced']) redis?.addBuiltinCommand(name);
const isIncrement = valueBytes === '0';
const [commandName, value] = isIncrement ? ['HINCRBY', 1] : ['HSET', Buffer.alloc(Number(valueBytes))];
let requestCount = 0;

async function createWriter(key) {
  if (client) {
    const session = await client.acquire(key);
    return () => session.call(commandName, 'messages', value);
  }
  const token = await redis['roam.acquire'](key);
  if (mode === 'bare') return () => redis['roam.fenced'](token, commandName, key, 'messages', value);
  return () => redis['roam.fenced'](token, 'ROAM.ONCE', `once@${Date.now()}:${runId}.${requestCount++}`, commandName, key, 'messages', value);
}

const writers = await Promise.all(Array.from({ length: Number(sessionCount) }, (_, index) => createWriter(`${runId}:${index}`)));
const [startedAt, usageAtStart] = [performance.now(), process.cpuUsage()];
await Promise.all(writers.map(async (write) => {
  for (let count = 1; count <= writeCount / sessionCount; count++) {
    if (await write() !== (isIncrement ? count : Number(count === 1))) throw new Error(`write ${count} returned an unexpected reply`);
  }
}));
const { user, system } = process.cpuUsage(usageAtStart);
console.log((performance.now() - startedAt) / 1000, (user + system) / 1e6);
client?.close();
redis?.disconnect();
