// A device gateway. Usage: node gateway.js PORT LOCAL_NODE_ADDRESS [OTHER_NODE_ADDRESS ...]
//
// A TCP connection carries the lines of one or more devices, and each line starts with a device's id.
// A device sends "connect", "count", "ack CURSOR" and "bye". It receives "ready", "count N", "push CURSOR TEXT" and "closed".
// A back end pushes with: ROAM.ENQUEUE device:ID TEXT
import { createServer } from 'node:net';
import { createInterface } from 'node:readline';
import { connect } from 'roamkv';

const [port, ...addresses] = process.argv.slice(2);
const client = await connect(addresses, { password: process.env.ROAMKV_PASSWORD });

/** @param {string} deviceId @param {(text: string) => void} send */
async function connectDevice(deviceId, send) {
  let sentCursor = '0';
  const session = await client.acquire(`device:${deviceId}`, {
    will: deviceId,
    onLost: () => send('closed'),
    async onChange(changed) {
      for (let page; (page = await changed.readQueue(sentCursor)).entries.length > 0;) {
        for (const { cursor, value } of page.entries) send(`push ${(sentCursor = cursor)} ${value}`);
      }
    },
  });
  send('ready');
  return session;
}

const server = createServer((socket) => {
  /** @type {Map<string, ReturnType<typeof connectDevice>>} */
  const sessions = new Map();
  // readline stops listening for errors at the end of the input, and a later reply can still fail.
  socket.on('error', () => socket.destroy());
  createInterface({ input: socket }).on('error', () => socket.destroy()).on('line', async (line) => {
    const [deviceId, verb, cursor] = line.split(' ');
    const send = (/** @type {string} */ text) => void socket.write(`${deviceId} ${text}\n`);
    if (verb === 'connect') sessions.set(deviceId, connectDevice(deviceId, send));
    const connecting = sessions.get(deviceId);
    if (verb === 'bye') sessions.delete(deviceId);
    try {
      const session = await (connecting ?? Promise.reject(new Error('the device has not connected')));
      if (verb === 'count') send(`count ${await session.call('HINCRBY', 'messages', 1)}`);
      else if (verb === 'ack') await session.trimQueue(cursor);
      else if (verb === 'bye') await session.release().then(() => send('closed'));
    } catch (error) {
      send(`error ${error}`);
    }
  });
  // Each device that has not sent "bye" gets its will, unless it has connected elsewhere.
  socket.on('close', () => sessions.forEach((connecting) => connecting.then((session) => session.abandon()).catch(console.error)));
});
server.listen(Number(port), '127.0.0.1', () => console.log('listening'));
await client.handleEvents((event) => console.log(`will ${event.data}`));
