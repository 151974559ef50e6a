import { randomInt } from 'node:crypto';
import { ClusterClock } from './clock.js';
import { hasCode, UnavailableError } from './errors.js';
import { Link, type LinkListener } from './link.js';
import type { Settings } from './options.js';

/** A frozen node accepts connections and never replies, so the next address is tried after this time. */
const PROBE_INTERVAL_MS = 250;

export interface RouterListener extends Pick<LinkListener, 'handleNotice'> {
  handleNewLink(link: Link): void;
}

/** Chooses the node that gets new requests: the preferred one while it works, and otherwise a random one. */
export class Router implements LinkListener {
  readonly clock = new ClusterClock();
  /** Stays in place after it has closed, until there is another. */
  current: Link | undefined;
  isClosed = false;
  /** Includes the links that are opening, and the earlier ones that still have users. */
  readonly #links = new Set<Link>();
  readonly #openingAddresses = new Set<string>();
  readonly #waiters = new Set<(error?: Error) => void>();
  readonly #timer = setInterval(() => this.#probeNextAddress(), PROBE_INTERVAL_MS);
  readonly #preferredAddress: string;
  #candidates: string[];
  #returnAt = 0;
  #lastFailure: unknown;

  constructor(private readonly addresses: string[], private readonly settings: Settings, private readonly listener: RouterListener) {
    this.#preferredAddress = addresses[0]!;
    this.#candidates = [...addresses];
    this.#probeNextAddress();
  }

  /** Returns the current link, and waits for one until deadline, a value of performance.now(). */
  getLink(deadline: number): Link | Promise<Link> {
    if (this.isClosed) throw new UnavailableError('the client is closed');
    if (this.current?.isClosed === false) return this.current;
    return new Promise((resolve, reject) => {
      const wake = (error?: Error) => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        if (error) reject(error);
        else resolve(this.current!);
      };
      const timer = setTimeout(() => {
        const cause = this.#lastFailure;
        wake(new UnavailableError(`no node is available: ${cause instanceof Error ? cause.message : 'none has replied'}`, { cause }));
      }, deadline - performance.now());
      this.#waiters.add(wake);
    });
  }

  close(): void {
    this.isClosed = true;
    clearInterval(this.#timer);
    for (const link of this.#links) link.close(new Error('the client is closed'));
    for (const wake of this.#waiters) wake(new UnavailableError('the client is closed'));
  }

  handleNotice(key: string, token: string, reason: string): void {
    this.listener.handleNotice(key, token, reason);
  }

  handleLinkUpdate(link: Link): void {
    if (link.isClosed) this.#links.delete(link);
    if (link !== this.current) {
      if (link.isIdle || link.isSuspected) link.close(new Error('another node has replaced this one'));
    } else if (this.#needsLink()) {
      this.#probeNextAddress();
    }
  }

  #needsLink(): boolean {
    return this.current === undefined || this.current.isClosed || this.current.isDraining || this.current.isSuspected;
  }

  #probeNextAddress(): void {
    if (this.isClosed) return;
    if (this.#needsLink()) {
      if (this.#candidates.length === 0) this.#candidates = this.#listCandidates();
      const address = this.#candidates.shift();
      if (address !== undefined) void this.#probeAddress(address);
    } else if (this.current?.address !== this.#preferredAddress && performance.now() >= this.#returnAt) {
      this.#returnAt = performance.now() + Math.min(this.settings.returnDelayMs, 1000);
      void this.#probeAddress(this.#preferredAddress);
    }
  }

  /** The order is random, so that the clients of a failed node spread over the others. That node comes last. */
  #listCandidates(): string[] {
    const known = new Set([...this.addresses, ...(this.current?.memberAddresses ?? [])]);
    const getRank = (address: string) => (address === this.current?.address ? 2 ** 32 : randomInt(2 ** 32));
    return [...known].filter((address) => !this.#openingAddresses.has(address))
      .map((address) => ({ address, rank: getRank(address) })).sort((first, second) => first.rank - second.rank).map(({ address }) => address);
  }

  async #probeAddress(address: string): Promise<void> {
    if (this.#openingAddresses.has(address)) return;
    this.#openingAddresses.add(address);
    try {
      const link = new Link(address, this.settings, this.clock, this);
      this.#links.add(link);
      await link.open();
      this.#adoptLink(link);
    } catch (error) {
      this.#lastFailure = error;
      // During a change of passwords, another node may still accept this one, so only the first connection fails at once.
      if (this.current === undefined && hasCode(error, 'WRONGPASS', 'NOAUTH', 'NOPERM')) for (const wake of this.#waiters) wake(error);
      else if (this.#needsLink() && this.#candidates.length > 0) this.#probeNextAddress();
    } finally {
      this.#openingAddresses.delete(address);
    }
  }

  #adoptLink(link: Link): void {
    const isReturn = link.address === this.#preferredAddress && this.current?.address !== link.address;
    if (link.isClosed || !(this.#needsLink() || isReturn)) {
      link.close(new Error('another node has replied first'));
      return;
    }
    const previous = this.current;
    this.current = link;
    this.#candidates = [];
    if (previous?.isSuspected) previous.close(new Error('the node is isolated or silent'));
    this.#returnAt = performance.now() + this.settings.returnDelayMs;
    for (const wake of this.#waiters) wake();
    this.listener.handleNewLink(link);
  }
}
