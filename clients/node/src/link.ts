import { setTimeout as sleep } from 'node:timers/promises';
import type { ClusterClock } from './clock.js';
import { Connection, type Reply } from './connection.js';
import { UnavailableError } from './errors.js';
import type { Settings } from './options.js';
import type { Command } from './writer.js';

const HEARTBEAT_INTERVAL_MS = 500;
const WATCHDOG_INTERVAL_MS = 250;
const MIN_OPEN_TIMEOUT_MS = 5000;
/** A node that loses contact delays ROAM.NODES for 3 s, until it reports its isolation. */
const MAX_CONTACT_WAIT_MS = 4000;
/** A connection that has had no reply for this time gets a PING. After twice this time it counts as broken. */
const PING_DELAY_MS = 10_000;
const NOTICE_WAIT_MS = '5000';
/** A node stops reading from a connection that has 1,024 commands or 64 reads in progress. */
const MAX_CONNECTION_LOAD = 1000;
export const READ_WEIGHT = 16;
const MAX_POOL_SIZE = 32;

export interface LinkListener {
  handleNotice(key: string, token: string, reason: string): void;
  /** Follows heartbeats, suspicion and the close. */
  handleLinkUpdate(link: Link): void;
}

/** The connections and the client lease on one node. If one of its connections breaks, all close and the lease expires. */
export class Link {
  isClosed = false;
  isDraining = false;
  /** The node is isolated or silent. The link stays open until another replaces it, since all nodes may be isolated (N9). */
  isSuspected = false;
  memberAddresses: string[] = [];
  /** The number of sessions and event subscribers that need the link. */
  userCount = 0;
  readonly #connections = new Set<Connection>();
  #pool: Connection[] = [];
  readonly #control: Connection;
  readonly #watchdog = setInterval(() => this.#checkSilence(), WATCHDOG_INTERVAL_MS);
  #controlTimeoutMs: number;
  #isOpen = false;
  #lease: Promise<string> | undefined;

  constructor(readonly address: string, private readonly settings: Settings, private readonly clock: ClusterClock, private readonly listener: LinkListener) {
    this.#controlTimeoutMs = Math.max(settings.failoverMs, MIN_OPEN_TIMEOUT_MS);
    this.#control = this.openConnection();
  }

  get isIdle(): boolean {
    return this.userCount === 0 && this.#pool.every((connection) => connection.load === 0);
  }

  /** Fails unless the node has contact with its cluster and is not draining. */
  async open(): Promise<void> {
    try {
      await this.#sendHeartbeat();
      if (this.isDraining) throw new UnavailableError(`the node at ${this.address} is draining`);
    } catch (error) {
      this.close(error);
      throw error;
    }
    this.#controlTimeoutMs = this.settings.failoverMs + MAX_CONTACT_WAIT_MS;
    this.#isOpen = true;
    this.#repeatHeartbeats().catch((error: unknown) => this.close(error));
  }

  close(cause: unknown): void {
    if (this.isClosed) return;
    this.isClosed = true;
    clearInterval(this.#watchdog);
    for (const connection of this.#connections) connection.close(cause);
    this.listener.handleLinkUpdate(this);
  }

  send(commands: Command[], weight = 1): Promise<Reply> {
    return this.#pickConnection(weight * commands.length).send(commands, weight);
  }

  /** Is for a request that may make the node close its connection, which then does not end the link. */
  async sendSeparately(commands: Command[]): Promise<Reply> {
    const connection = this.openConnection(false);
    this.userCount++;
    try {
      return await connection.send(commands);
    } finally {
      this.userCount--;
      this.closeConnection(connection);
    }
  }

  /** Creates the lease at the first call, because a client without sessions needs none, and a read-only user gets none. */
  getLease(): Promise<string> {
    return (this.#lease ??= this.#createLease());
  }

  openConnection(isEssential = true): Connection {
    if (this.isClosed) throw new UnavailableError(`no connection to ${this.address}`);
    const connection = new Connection(this.address, this.settings, (closed, cause) => {
      this.#pool = this.#pool.filter((pooled) => pooled !== closed);
      // A token may have been lost with the connection. Only the expiry of the lease ends its handle.
      if (this.#connections.delete(closed) && closed.isReady && isEssential) this.close(cause);
    });
    this.#connections.add(connection);
    return connection;
  }

  /** Closes a connection that has had no acquire, and keeps the link. */
  closeConnection(connection: Connection): void {
    this.#connections.delete(connection);
    connection.close(new Error('the connection is no longer needed'));
  }

  #pickConnection(addedLoad: number): Connection {
    for (const connection of this.#pool) {
      if (connection.load === 0 || connection.load + addedLoad <= MAX_CONNECTION_LOAD) return connection;
    }
    if (this.#pool.length === MAX_POOL_SIZE) return this.#pool.reduce((best, other) => (other.load < best.load ? other : best));
    const added = this.openConnection();
    this.#pool.push(added);
    return added;
  }

  async #createLease(): Promise<string> {
    const connection = this.openConnection();
    try {
      const lease = (await connection.send([['ROAM.LEASE', String(this.settings.leaseMs)]]) as Buffer).toString();
      this.#receiveNotices(connection, lease).catch((error: unknown) => this.close(error));
      return lease;
    } catch (error) {
      this.#lease = undefined;
      this.closeConnection(connection);
      throw error;
    }
  }

  async #receiveNotices(connection: Connection, lease: string): Promise<void> {
    for (let cursor = 0; !this.isClosed;) {
      let reply;
      try {
        reply = await connection.send([['ROAM.NOTICES', lease, String(cursor), NOTICE_WAIT_MS]]) as [number, [Buffer, Buffer, Buffer][]];
      } catch (error) {
        if (!(error instanceof UnavailableError)) throw error;
        // An isolated node still renews the lease.
        this.#markSuspected();
        await sleep(Math.min(HEARTBEAT_INTERVAL_MS, this.settings.leaseMs / 3), undefined, { ref: false });
        continue;
      }
      cursor = reply[0];
      for (const [key, token, reason] of reply[1]) this.listener.handleNotice(key.toString(), token.toString(), reason.toString());
    }
  }

  async #repeatHeartbeats(): Promise<void> {
    while (!this.isClosed) {
      await sleep(HEARTBEAT_INTERVAL_MS, undefined, { ref: false });
      try {
        await this.#sendHeartbeat();
        this.isSuspected = false;
      } catch (error) {
        if (!(error instanceof UnavailableError)) throw error;
        this.isSuspected = true;
      }
      this.listener.handleLinkUpdate(this);
    }
  }

  #markSuspected(): void {
    if (this.isSuspected) return;
    this.isSuspected = true;
    this.listener.handleLinkUpdate(this);
  }

  /** ROAM.NODES fails on a node that is cut off. */
  async #sendHeartbeat(): Promise<void> {
    const [info, members] = await Promise.all([this.#control.send([['INFO', 'server']]), this.#control.send([['ROAM.NODES']])]);
    this.isDraining = (info as Buffer).includes('roamkv_draining:1');
    this.memberAddresses = (members as [Buffer, Buffer, Buffer][]).map((member) => member[2].toString());
    const sentAt = performance.now();
    const [seconds, microseconds] = await this.#control.send([['TIME']]) as [Buffer, Buffer];
    this.clock.addSample(Number(seconds.toString()) * 1000 + Number(microseconds.toString()) / 1000, sentAt);
  }

  /** Counts ticks instead of time, so that a blocked event loop is not taken for a silent node. */
  #checkSilence(): void {
    for (const connection of this.#connections) {
      connection.silentMs = connection.load === 0 ? 0 : connection.silentMs + WATCHDOG_INTERVAL_MS;
      const timeoutMs = connection === this.#control ? this.#controlTimeoutMs : 2 * PING_DELAY_MS;
      if (connection.silentMs > timeoutMs) connection.close(new Error(`no reply for ${timeoutMs} ms`));
      else if (connection === this.#control && this.#isOpen && connection.silentMs > this.settings.failoverMs) this.#markSuspected();
      else if (connection.silentMs === PING_DELAY_MS && connection !== this.#control) connection.send([['PING']]).catch(() => undefined);
    }
  }
}
