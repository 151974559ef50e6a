// TestSessionClients in test/clients runs these tests on the installed package. Its faultyStore explains the prefixes of keys.
import assert from 'node:assert/strict';
import { readFileSync, writeFileSync } from 'node:fs';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Redis } from 'ioredis';
import { connect } from 'roamkv';

const addresses = process.env.ROAMKV_ADDRESSES.split(',');
const WAIT_TIMEOUT_MS = 120_000;
const BINARY = Buffer.from([0, 255, 13, 10, 0xc3]);

async function openClient(t, address = addresses[0], options = {}) {
  const client = await connect(address, { timeoutMs: WAIT_TIMEOUT_MS, failoverMs: WAIT_TIMEOUT_MS, ...options });
  t.after(() => client.close());
  return client;
}

/** A short timeoutMs also limits connect, which can take longer on a busy machine. */
async function openClientWithShortTimeout(t) {
  let client;
  await waitUntil(async () => (client = await openClient(t, addresses[0], { timeoutMs: 1000 }).catch(() => undefined)));
  return client;
}

async function waitUntil(condition) {
  for (const deadline = Date.now() + WAIT_TIMEOUT_MS; !(await condition()); await sleep(10)) assert.ok(Date.now() < deadline, `timed out: ${condition}`);
}

test('values are binary-safe, and integers exact', async (t) => {
  const record = (await openClient(t)).getRecord('välues');
  await record.call('hset', BINARY, new Uint8Array(BINARY));
  assert.deepEqual(await record.call('hgetall'), [BINARY, BINARY]);
  assert.equal(await record.call('HGET', 'missing'), null);
  assert.equal(await record.call('HINCRBY', 'large', 2n ** 63n - 1n), 2n ** 63n - 1n);
  assert.equal(await record.call('HINCRBY', 'small', -5), -5);
});

test('bad input is refused', async (t) => {
  const client = await openClient(t);
  const record = client.getRecord('input');
  await assert.rejects(record.call('SET', undefined), TypeError);
  await assert.rejects(client.acquire('\ud800'), TypeError);
  await assert.rejects(connect('host'), TypeError);
  await assert.rejects(connect(addresses, { leaseMs: 5 }), RangeError);
  for (const name of ['WATCH', 'QUIT', 'ROAM.ACQUIRE', 'LPUSH']) await assert.rejects(record.call(name), { name: 'CommandError' });
  await record.call('SET', 'text');
  await assert.rejects(record.call('HGET', 'field'), { code: 'WRONGTYPE', mayHaveApplied: false });
  await assert.rejects(record.runTransaction([['INCR'], ['APPEND', 's']]), (error) => error.mayHaveApplied && error.replies[1] === 5);
});

test('an oversized command disturbs no session', async (t) => {
  const client = await openClient(t, addresses[0], { leaseMs: WAIT_TIMEOUT_MS });
  const session = await client.acquire('oversized');
  const { token } = session;
  await assert.rejects(session.call('SET', Buffer.alloc(5 << 20)), { name: 'CommandError' });
  await assert.rejects(session.call('HDEL', ...Array(70_000).fill('')), { name: 'CommandError' });
  const oversized = 'k'.repeat(5 << 20);
  await assert.rejects(client.acquire(oversized), { name: 'CommandError' });
  await assert.rejects(client.acquire('oversized will', { will: oversized }), { name: 'CommandError' });
  await assert.rejects(client.acquire('oversized commands', { commands: [['SET', oversized]] }), { name: 'CommandError' });
  await assert.rejects(client.getRecord(oversized).call('GET'), { name: 'CommandError' });
  assert.deepEqual([await session.call('INCR'), session.token], [1, token]);
});

test('the options of an acquire can be an instance of a class', async (t) => {
  const device = new (class { lostCount = 0; onLost() { this.lostCount++; } })();
  const client = await openClient(t);
  await client.acquire('class', device);
  await client.acquire('class');
  await waitUntil(() => device.lostCount === 1);
});

test('a delayed attempt with an own generation does not fence its retry', async (t) => {
  const client = await openClient(t);
  const sendOriginal = Redis.prototype.sendCommand;
  let attempt;
  const sendCommand = t.mock.method(Redis.prototype, 'sendCommand', function (command, ...rest) {
    if (command.name === 'ROAM.ACQUIRE') attempt = [...command.args];
    return sendOriginal.call(this, command, ...rest);
  });
  await client.acquire('delayed-attempt', { generation: 1 });
  sendCommand.mock.restore();
  await sleep(1000);
  const session = await client.acquire('delayed-attempt', { generation: 1 });
  const raw = new Redis(`redis://${session.address}`);
  t.after(() => raw.disconnect());
  await assert.rejects(raw.call('ROAM.ACQUIRE', ...attempt), /TRYAGAIN/);
  assert.equal(await session.call('INCR'), 1);
});

test('a takeover ends the earlier session', async (t) => {
  const [first, second] = [await openClient(t), await openClient(t, addresses[1])];
  const lost = [];
  const sessions = [];
  for (const [index, client] of [first, second, first, first].entries()) {
    sessions.push(await client.acquire('takeover', { commands: [['HINCRBY', 'connects', 1]], onLost: () => lost.push(index) }));
    assert.deepEqual(sessions[index].initialReplies, [index + 1]);
  }
  await waitUntil(() => lost.length === 3);
  assert.deepEqual(lost.sort(), [0, 1, 2]);
  assert.ok(sessions[0].token < sessions[1].token);
  await assert.rejects(sessions[1].call('HINCRBY', 'connects', 1), { name: 'SessionEndedError', mayHaveApplied: false });
  await assert.rejects(sessions[3].call('ROAM.REQUIRELOCK', 'lock', '1'.repeat(32)), { code: 'FENCED' });
  assert.equal(await sessions[3].call('HINCRBY', 'connects', 1), 5);
});

test('a lower generation takes no session', async (t) => {
  const client = await openClient(t);
  const session = await client.acquire('generation', { generation: 2n ** 64n - 1n });
  await assert.rejects(client.acquire('generation', { generation: 2n ** 64n - 2n }), { name: 'StaleGenerationError' });
  await assert.rejects((await openClient(t, addresses[1])).acquire('generation'), { name: 'StaleGenerationError' });
  assert.equal(await session.call('INCR'), 1);
});

test('lost replies neither repeat nor reorder writes', async (t) => {
  const session = await (await openClient(t)).acquire('lossy:writes', { commands: [['HINCRBY', 'count', 1]] });
  assert.deepEqual(await Promise.all([1, 2, 3].map(() => session.call('HINCRBY', 'count', 1))), [2, 3, 4]);
  assert.deepEqual(await session.runTransaction([['HINCRBY', 'count', 1], ['HLEN']]), [5, 1]);
  await session.release();
  await assert.rejects(session.call('HLEN'), { name: 'SessionEndedError' });
});

test('a write whose reply is lost in a takeover has its true outcome', async (t) => {
  const client = await openClient(t);
  assert.equal(await (await client.acquire('takeover-after-write:1')).call('INCR'), 1);
  await assert.rejects((await client.acquire('takeover-before-write:1')).call('INCR'), { name: 'SessionEndedError', mayHaveApplied: false });
  assert.equal(await client.getRecord('takeover-before-write:1').call('GET'), null);
});

test('a timeout says whether the write may have been applied', async (t) => {
  const client = await openClientWithShortTimeout(t);
  await assert.rejects(client.getRecord('refused:1').call('INCR'), { name: 'UnavailableError', mayHaveApplied: false });
  await assert.rejects(client.getRecord('unknown:1').call('INCR'), { name: 'OutcomeUnknownError', mayHaveApplied: true });
  await assert.rejects(client.getRecord('unknown:2').runTransaction([['GET']]), { name: 'UnavailableError', mayHaveApplied: false });
});

test('blocked keys delay no other key', async (t) => {
  const client = await openClient(t);
  // Each number exceeds what a node runs for one connection.
  const writes = Array.from({ length: 1500 }, (_, index) => client.getRecord(`withheld:write${index}`).call('INCR'));
  const reads = Array.from({ length: 100 }, (_, index) => client.getRecord(`withheld:read${index}`).call('GET'));
  const outcomes = Promise.allSettled([...writes, ...reads]);
  const session = await client.acquire('unblocked');
  assert.equal(await session.call('INCR'), 1);
  assert.deepEqual(await session.call('GET'), Buffer.from('1'));
  client.close();
  assert.ok((await outcomes).every(({ reason }, index) => reason && (index < writes.length || !reason.mayHaveApplied)));
  assert.ok((await outcomes)[0].reason.mayHaveApplied);
});

test('a session continues after its handle has ended', async (t) => {
  const session = await (await openClient(t)).acquire('lossy:detach');
  const { token, address } = session;
  const raw = new Redis(`redis://${address}`);
  t.after(() => raw.disconnect());
  await raw.call('ROAM.RELEASE', session.key, String(token), 'DETACH').catch(() => undefined);
  await waitUntil(() => session.token > token);
  assert.equal(await session.call('INCR'), 1);
});

test('onChange follows writes by key, also after it has failed', async (t) => {
  const errors = [];
  const client = await openClient(t, addresses[0], { onError: (error) => errors.push(error.message) });
  const record = (await openClient(t, addresses[1])).getRecord('queue');
  await record.enqueue('first');
  const received = [];
  const session = await client.acquire('queue', {
    async onChange(changed) {
      if (errors.length === 0) throw new Error('callback');
      received.push(...(await changed.readQueue(received.at(-1)?.cursor)).entries);
    },
  });
  await waitUntil(() => received.length === 1);
  assert.equal(await record.enqueue(BINARY), 2);
  await waitUntil(() => received.length === 2);
  assert.deepEqual([errors, received.map(({ value }) => value)], [['callback'], [Buffer.from('first'), BINARY]]);
  await assert.rejects(record.enqueue('third', { maxLength: 2 }), { code: 'QUEUEFULL' });
  assert.equal(await session.trimQueue(received[1].cursor), 2);
  assert.deepEqual(await session.readQueue(received[0].cursor), { entries: [], missedCount: 1 });
});

test('events report the sessions that were not released', async (t) => {
  const [client, closing] = [await openClient(t), await openClient(t, addresses[1], { leaseMs: 2000 })];
  const events = new Map();
  const subscription = new AbortController();
  const handling = client.handleEvents((event) => events.set(event.key, event), subscription);
  await (await client.acquire('released', { will: 'no' })).release();
  const abandoned = await client.acquire('abandoned', { will: BINARY });
  await abandoned.abandon();
  await closing.acquire('closed', { will: '', graceMs: 2000 });
  closing.close();
  await client.acquire('expired', { reportsExpiry: true, commands: [['SET', 'value', 'PX', 100]] });
  await waitUntil(() => events.size >= 3);
  subscription.abort();
  await handling;
  assert.deepEqual([...events.keys()].sort(), ['abandoned', 'closed', 'expired']);
  assert.deepEqual(events.get('abandoned'), { key: 'abandoned', token: abandoned.token, kind: 'lost', data: BINARY });
  assert.equal(events.get('expired').kind, 'expired');
});

test('passwords, TLS and Unix sockets work', async (t) => {
  const { ROAMKV_TLS_ADDRESS: tlsAddress, ROAMKV_SOCKET: socketPath, ROAMKV_CA_FILE: caFile } = process.env;
  const tls = { ca: readFileSync(caFile) };
  const session = await (await openClient(t, tlsAddress, { tls, username: 'default', password: 'secret' })).acquire('secured');
  await session.call('SET', 'value');
  const reader = await openClient(t, socketPath, { tls, password: 'reader' });
  assert.deepEqual(await reader.getRecord('secured').call('GET'), Buffer.from('value'));
  await assert.rejects(reader.getRecord('secured').call('DEL'), { code: 'NOPERM' });
  await assert.rejects(reader.acquire('secured'), { code: 'NOPERM' });
  await assert.rejects(connect(socketPath, { password: 'wrong' }), { code: 'WRONGPASS' });
  await assert.rejects(connect(socketPath), { code: 'NOAUTH' });
  await waitUntil(() => connect(tlsAddress, { tls: {}, password: 'secret', timeoutMs: 1000 }).then(assert.fail, (error) => /certificate/.test(error.message)));
});

test('a session stays on an isolated node without an alternative', async (t) => {
  const client = await openClient(t, process.env.ROAMKV_ISOLATING_ADDRESS);
  const session = await client.acquire('beside isolation');
  const { token } = session;
  await client.getRecord('isolate').call('GET');
  await sleep(1500); // three heartbeats
  assert.deepEqual([await session.call('INCR'), session.token], [1, token]);
  await (await client.acquire('during isolation')).release();
});

test('a standby is avoided', async (t) => {
  const client = await openClient(t, [process.env.ROAMKV_STANDBY_ADDRESS, addresses[0]]);
  assert.deepEqual([client.address, await client.getRecord('beside standby').call('INCR')], [addresses[0], 1]);
});

test('a revocation ends the session', async (t) => {
  const [errors, lost, path] = [[], [], process.env.ROAMKV_USERS_FILE];
  const client = await openClient(t, process.env.ROAMKV_USERS_ADDRESS, { username: 'gateway', password: 'gateway-password', onError: (error) => errors.push(error) });
  await client.acquire('revoked:1', { graceMs: 1000, onLost: (session) => lost.push(session) });
  writeFileSync(path, readFileSync(path, 'utf8').replace('revoked:', 'other:'));
  await waitUntil(() => lost.length === 1);
  assert.equal(errors[0].code, 'NOPERM');
});
