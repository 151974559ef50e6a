import type { Connection } from './connection.js';
import type { Core } from './core.js';
import { isRetryable } from './errors.js';
import type { Link } from './link.js';
import { waitForBackoff } from './retry.js';

const EVENT_WAIT_MS = '1000';
const EVENT_BATCH_SIZE = '128';

export interface RecordEvent {
  key: string;
  /** With key and kind, it identifies the event among its repeats. */
  token: bigint;
  kind: 'lost' | 'expired';
  /** The will of a lost session. */
  data: Buffer;
}

export type EventHandler = (event: RecordEvent) => unknown;

export async function receiveEvents(core: Core, handler: EventHandler, signal: AbortSignal | undefined): Promise<void> {
  const { router } = core;
  const isActive = () => !router.isClosed && !signal?.aborted;
  for (let failureCount = 0; isActive();) {
    let link: Link | undefined, connection: Connection | undefined;
    try {
      link = await router.getLink(performance.now() + Number(EVENT_WAIT_MS));
      link.userCount++;
      // The node tells subscribers apart by their connections.
      for (connection = link.openConnection(false); isActive() && link === router.current; failureCount = 0) await handleBatch(core, connection, handler);
    } catch (error) {
      if (!isRetryable(error)) throw error;
      await waitForBackoff(failureCount++);
    } finally {
      if (link) link.userCount--;
      if (connection) link?.closeConnection(connection);
    }
  }
}

async function handleBatch(core: Core, connection: Connection, handler: EventHandler): Promise<void> {
  const events = await connection.send([['ROAM.EVENTS', EVENT_WAIT_MS, 'COUNT', EVENT_BATCH_SIZE]]) as [Buffer, Buffer, Buffer, Buffer][];
  await Promise.all(events.map(async ([key, token, kind, data]) => {
    try {
      await handler({ key: key.toString(), token: BigInt(token.toString()), kind: kind.toString() as RecordEvent['kind'], data });
    } catch (error) {
      return core.settings.onError(error);
    }
    // The cluster repeats an event whose acknowledgement is lost.
    await connection.send([['ROAM.ACK', key, token, kind]]).catch((error: unknown) => isRetryable(error) || core.settings.onError(error));
  }));
}
