import { setTimeout as sleep } from 'node:timers/promises';
import { UnavailableError } from './errors.js';
import type { Link } from './link.js';
import type { Settings } from './options.js';
import type { CommandTable } from './request.js';
import { type RetryState, waitForRetry } from './retry.js';
import { Router, type RouterListener } from './router.js';

const MOVE_BATCH_SIZE = 500;
const MOVE_BATCH_TIMEOUT_MS = 250;

/** What the core needs of a session. */
export interface TrackedSession {
  readonly generation: bigint;
  /** Resolves once the handle is on the current link, or the session has ended. */
  moveToCurrentLink(): Promise<void>;
  /** Returns false if token is not the session's. */
  handleNotice(token: string, reason: string): boolean;
  markLost(): void;
}

/** The state that a client shares with its sessions. */
export class Core implements RouterListener {
  readonly router: Router;
  commandTable: CommandTable = new Map();
  /** In the order of their latest acquires, so that a second failover starts with the oldest grace periods. */
  readonly sessions = new Map<string, TrackedSession>();
  /** Has the operations that wait, for each key that has one in progress. It is null until another waits. */
  readonly #keyQueues = new Map<string, (() => void)[] | null>();

  constructor(addresses: string[], readonly settings: Settings) {
    this.router = new Router(addresses, settings, this);
  }

  /** Runs one operation of a key at a time. Otherwise a retry could be applied after a later write. */
  async runInOrder<T>(key: string, operation: () => Promise<T>): Promise<T> {
    if (!this.#tryLockKey(key)) await this.#waitForKey(key);
    try {
      return await operation();
    } finally {
      this.#unlockKey(key);
    }
  }

  /** Like runInOrder, but repeats attempt until it has a final result. The timeout includes the wait for earlier calls on key. */
  async runCall<T>(key: string, isWrite: boolean, attempt: (state: RetryState) => Promise<T>): Promise<T> {
    const state: RetryState = { deadline: performance.now() + this.settings.timeoutMs, isWrite, failureCount: 0, mayHaveApplied: false };
    try {
      if (!this.#tryLockKey(key)) {
        await this.#waitForKey(key);
        if (performance.now() > state.deadline) throw new UnavailableError('the call has timed out behind earlier calls on its key');
      }
      for (;;) {
        try {
          return await attempt(state);
        } catch (error) {
          await waitForRetry(this.router, state, error);
        }
      }
    } finally {
      this.#unlockKey(key);
    }
  }

  /** A notice can overtake the reply with its token, so it then waits for the acquire in progress. */
  handleNotice(key: string, token: string, reason: string): void {
    const deliver = () => this.sessions.get(key)?.handleNotice(token, reason);
    if (!deliver() && this.#keyQueues.has(key)) void this.runInOrder(key, () => Promise.resolve(deliver()));
  }

  handleNewLink(link: Link): void {
    void this.#moveSessions(link);
  }

  #tryLockKey(key: string): boolean {
    if (this.#keyQueues.has(key)) return false;
    this.#keyQueues.set(key, null);
    return true;
  }

  #waitForKey(key: string): Promise<void> {
    const queue = this.#keyQueues.get(key) ?? [];
    this.#keyQueues.set(key, queue);
    return new Promise((resolve) => queue.push(resolve));
  }

  #unlockKey(key: string): void {
    const startNext = this.#keyQueues.get(key)?.shift();
    if (startNext) startNext();
    else this.#keyQueues.delete(key);
  }

  /** Paces the moves by the faster half of each batch, so that unavailable keys do not slow them down. */
  async #moveSessions(link: Link): Promise<void> {
    const sessions = [...this.sessions.values()];
    for (let start = 0; start < sessions.length && link === this.router.current && !link.isClosed; start += MOVE_BATCH_SIZE) {
      const batch = sessions.slice(start, start + MOVE_BATCH_SIZE);
      await new Promise<void>((resolve) => {
        let remainingCount = batch.length / 2;
        for (const session of batch) void session.moveToCurrentLink().then(() => --remainingCount <= 0 && resolve());
        void sleep(MOVE_BATCH_TIMEOUT_MS, undefined, { ref: false }).then(resolve);
      });
    }
  }
}
