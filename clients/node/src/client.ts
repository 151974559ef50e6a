import type { Reply } from './connection.js';
import { Core } from './core.js';
import { type EventHandler, receiveEvents } from './events.js';
import { type ClientOptions, parseAddress, resolveSettings } from './options.js';
import { RecordCalls } from './record.js';
import { parseCommandTable, type RecordCommand, Request } from './request.js';
import { type AcquireOptions, LeasedSession, type Session } from './session.js';

/** A notice has the key as UTF-8, which has no form for a lone surrogate. */
function checkKey(key: string): string {
  if (typeof key !== 'string' || /\p{Surrogate}/u.test(key)) throw new TypeError(`key ${JSON.stringify(key)} is not a well-formed string`);
  return key;
}

/** A spread would omit the methods and getters of a class. */
function copyOptions(options: AcquireOptions): AcquireOptions {
  const { will, graceMs, generation, reportsExpiry, commands } = options;
  return { will, graceMs, generation, reportsExpiry, commands, onChange: options.onChange?.bind(options), onLost: options.onLost?.bind(options) };
}

class RecordByKey extends RecordCalls {
  constructor(private readonly core: Core, key: string) {
    super(key);
  }

  protected override async execute(commands: readonly RecordCommand[], isTransaction: boolean): Promise<Reply> {
    const { router, commandTable } = this.core;
    const request = new Request(commandTable, this.key, commands, isTransaction);
    let prefix: string[] | undefined;
    return this.core.runCall(this.key, request.isWrite, async (state) => {
      const link = await router.getLink(state.deadline);
      return request.send(link, (prefix ??= request.isWrite ? ['ROAM.ONCE', router.clock.createRequestId()] : []));
    });
  }
}

/** A client of one cluster. A process needs only one. */
export class Client {
  readonly #core: Core;

  /** Use `connect`. */
  constructor(core: Core) {
    this.#core = core;
  }

  /** The address of the node that gets new requests. It is undefined during a failover. */
  get address(): string | undefined {
    const link = this.#core.router.current;
    return link?.isClosed ? undefined : link?.address;
  }

  /** Moves the record to this client's node, and fences every earlier session of key. The key need not exist. */
  async acquire(key: string, options: AcquireOptions = {}): Promise<Session> {
    const session = new LeasedSession(this.#core, checkKey(key), copyOptions(options));
    await session.acquire();
    return session;
  }

  /** Returns the calls by key. They are not fenced, and leave the record's session alone. */
  getRecord(key: string): RecordCalls {
    return new RecordByKey(this.#core, checkKey(key));
  }

  /**
   * Passes events of the whole cluster to handler, up to 128 at a time, until signal aborts or the client is closed.
   * An event is acknowledged when handler returns. If it throws, the event is repeated after 15 s, perhaps to another client.
   */
  handleEvents(handler: EventHandler, options: { signal?: AbortSignal } = {}): Promise<void> {
    return receiveEvents(this.#core, handler, options.signal);
  }

  /** Closes all connections, and fails the calls in progress. Sessions that were not released end as after a crash. */
  close(): void {
    this.#core.router.close();
  }
}

/**
 * Connects to a cluster. Each address is HOST:PORT or the absolute path of a Unix socket, and must lead to one node,
 * not to a load balancer. The first is the preferred node. The client learns the other members from the cluster.
 */
export async function connect(addresses: string | readonly string[], options: ClientOptions = {}): Promise<Client> {
  const addressList = typeof addresses === 'string' ? [addresses] : [...addresses];
  if (addressList.length === 0) throw new TypeError('addresses is empty');
  addressList.forEach(parseAddress);
  const core = new Core(addressList, resolveSettings(options));
  try {
    core.commandTable = parseCommandTable(await core.runCall('', false,
      async (state) => (await core.router.getLink(state.deadline)).send([['COMMAND']])));
  } catch (error) {
    core.router.close();
    throw error;
  }
  return new Client(core);
}
