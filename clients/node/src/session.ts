import { setTimeout as sleep } from 'node:timers/promises';
import type { Reply } from './connection.js';
import type { Core, TrackedSession } from './core.js';
import { hasCode, isGenerationStale, isRetryable, isTokenFenced, SessionEndedError, StaleGenerationError, UnavailableError } from './errors.js';
import type { Link } from './link.js';
import { RecordCalls } from './record.js';
import { checkAcquireSize, encodeArgument, type RecordCommand, Request, wrapTransaction } from './request.js';
import { type RetryState, waitForBackoff } from './retry.js';
import type { Command } from './writer.js';

/** A default generation is cluster time in nanoseconds, rounded down to a millisecond. The digits below count the attempts. */
const GENERATIONS_PER_MS = 1_000_000n;
/** Clients estimate cluster time differently, so for this long a stale default generation is replaced with a later one. */
const CLOCK_TOLERANCE_MS = 1000;
/** The default of a node's grace_period. */
const DEFAULT_GRACE_MS = 45_000;
const CALLBACK_RETRY_DELAY_MS = 1000;

export interface AcquireOptions {
  /** The data of the `lost` event, which follows if the session ends without a release or a successor. */
  will?: string | Uint8Array;
  /** How long the session outlasts its handle. The default is the node's `grace_period`. */
  graceMs?: number;
  /** A number that rises with each connection of the device. The default is the cluster time of this call, in nanoseconds. */
  generation?: number | bigint;
  /** Causes an `expired` event at the record's next expiry. */
  reportsExpiry?: boolean;
  /** Commands that commit with the token, all or none. */
  commands?: readonly RecordCommand[];
  /**
   * Runs after the acquire, after each failover, and after writes by key. Calls do not overlap, and one
   * can stand for several changes. If it throws, it runs again after a second.
   */
  onChange?: (session: Session) => unknown;
  /** Runs once if the session ends without `release` or `abandon`, as after a takeover. */
  onLost?: (session: Session) => unknown;
}

/** The exclusive claim on a record. Its calls fail with SessionEndedError once another acquire has replaced it. */
export interface Session extends RecordCalls {
  /** Rises with each acquire of the key, and with each failover. */
  readonly token: bigint;
  /** The address of the node that has the handle. It is undefined during a failover and after the end. */
  readonly address: string | undefined;
  readonly isEnded: boolean;
  /** The replies of the `commands` of the acquire. */
  readonly initialReplies: Reply[];
  /** Ends the session without its will. If that times out, the client keeps trying until it is closed. */
  release(): Promise<void>;
  /** Like `release`, but causes the will at once. */
  abandon(): Promise<void>;
}

export class LeasedSession extends RecordCalls implements Session, TrackedSession {
  isEnded = false;
  initialReplies: Reply[] = [];
  generation = 0n;
  #token = '0';
  /** Is undefined if the handle has ended, or may have been replaced by a continuation without a reply. */
  #link: Link | undefined;
  #attemptCount = 0;
  #move: Promise<void> | undefined;
  #isEnding = false;
  #hasChange = false;
  #isReportingChanges = false;
  readonly #acquireOptions: (string | Buffer)[] = [];

  constructor(private readonly core: Core, key: string, private readonly options: AcquireOptions) {
    super(key);
    if (options.will !== undefined) this.#acquireOptions.push('ONLOSS', encodeArgument(options.will));
    if (options.graceMs !== undefined) this.#acquireOptions.push('GRACE', String(options.graceMs));
    if (options.reportsExpiry) this.#acquireOptions.push('ONEXPIRY');
    if (options.onChange) this.#acquireOptions.push('CHANGES');
  }

  get token(): bigint {
    return BigInt(this.#token);
  }

  get address(): string | undefined {
    return this.#getOpenLink()?.address;
  }

  async acquire(): Promise<void> {
    const { core, key, options } = this;
    const { commands } = new Request(core.commandTable, key, options.commands ?? [], true);
    const readGeneration = () => BigInt(core.router.clock.readTimeMs()) * GENERATIONS_PER_MS;
    const toleranceEnd = performance.now() + CLOCK_TOLERANCE_MS;
    let requestId: string | undefined;
    this.generation = options.generation === undefined ? readGeneration() : BigInt(options.generation);
    await core.runCall(key, true, async (state) => {
      const link = await core.router.getLink(state.deadline);
      if (options.generation === undefined) {
        // A delayed attempt cannot fence its retry, and a retry cannot fence a later connection of the device.
        const previous = core.sessions.get(key)?.generation ?? 0n;
        this.generation = (previous > this.generation ? previous : this.generation) + 1n;
      }
      const acquire = await this.#buildAcquire(link);
      // All attempts have this generation, so a delayed one must yield to its retry by its age.
      if (options.generation !== undefined) acquire.push('SENTAT', String(core.router.clock.readTimeMs()));
      checkAcquireSize([acquire, ...commands]);
      let reply: Reply;
      try {
        reply = await this.#sendAcquire(link, commands.length === 0 ? [acquire]
          : wrapTransaction([acquire, ...commands], ['ROAM.ONCE', (requestId ??= core.router.clock.createRequestId())]));
      } catch (error) {
        if (!isGenerationStale(error)) throw error;
        if (options.generation !== undefined || state.mayHaveApplied || performance.now() > toleranceEnd) throw new StaleGenerationError(error.message);
        this.generation = readGeneration();
        throw new UnavailableError(error.message);
      }
      const [token, ...initialReplies] = Array.isArray(reply) ? reply : [reply];
      this.initialReplies = initialReplies;
      core.sessions.get(key)?.markLost();
      this.#attach(link, token as Buffer);
    });
  }

  release(): Promise<void> {
    return this.#end([]);
  }

  abandon(): Promise<void> {
    return this.#end(['ABANDON']);
  }

  protected override async execute(commands: readonly RecordCommand[], isTransaction: boolean): Promise<Reply> {
    if (this.#isEnding) throw this.#createEndedError();
    const { core } = this;
    const request = new Request(core.commandTable, this.key, commands, isTransaction);
    let requestId: string | undefined;
    return core.runCall(this.key, request.isWrite, async (state) => {
      const link = this.#getOpenLink() ?? await this.#restoreHandle(state);
      // After the end, a repeat under the last token still tells whether an earlier attempt was applied.
      if (this.isEnded && !state.mayHaveApplied) throw this.#createEndedError();
      const prefix = ['ROAM.FENCED', this.#token];
      if (request.isWrite) prefix.push('ROAM.ONCE', (requestId ??= core.router.clock.createRequestId()));
      try {
        return await request.send(link, prefix);
      } catch (error) {
        if (!isTokenFenced(error)) throw error;
        state.mayHaveApplied = false;
        if (this.isEnded) throw this.#createEndedError();
        this.#handleEndOfHandle();
        throw new UnavailableError(error.message);
      }
    });
  }

  handleNotice(token: string, reason: string): boolean {
    if (token !== this.#token) return false;
    if (reason === 'change') this.#reportChange();
    else this.#handleEndOfHandle();
    return true;
  }

  moveToCurrentLink(): Promise<void> {
    return (this.#move ??= this.#repeatMove());
  }

  markLost(): void {
    if (this.isEnded) return;
    this.#markEnded();
    Promise.resolve().then(() => this.options.onLost?.(this)).catch(this.core.settings.onError);
  }

  #createEndedError(): SessionEndedError {
    return new SessionEndedError(`the session of key ${JSON.stringify(this.key)} has ended`);
  }

  #getOpenLink(): Link | undefined {
    return this.#link?.isClosed ? undefined : this.#link;
  }

  #setLink(link: Link | undefined): void {
    if (this.#link) this.#link.userCount--;
    if (link) link.userCount++;
    this.#link = link;
  }

  #attach(link: Link, token: Buffer): void {
    this.#token = token.toString();
    this.#setLink(link);
    this.core.sessions.delete(this.key);
    this.core.sessions.set(this.key, this);
    // Writes by key cause no notice while the record has no handle.
    this.#reportChange();
    if (link !== this.core.router.current) void this.moveToCurrentLink();
  }

  #markEnded(): void {
    this.isEnded = true;
    this.#setLink(undefined);
    if (this.core.sessions.get(this.key) === this) this.core.sessions.delete(this.key);
  }

  /** A drain, an expired lease and a continuation also end a handle. Only a refused IFTOKEN proves a loss. */
  #handleEndOfHandle(): void {
    this.#setLink(undefined);
    void this.moveToCurrentLink();
  }

  async #buildAcquire(link: Link): Promise<Command> {
    const lease = await link.getLease().catch(convertToUnavailable);
    return ['ROAM.ACQUIRE', this.key, 'LEASE', lease, 'GENERATION', String(this.generation), ...this.#acquireOptions];
  }

  async #sendAcquire(link: Link, commands: Command[]): Promise<Reply> {
    try {
      return await link.send(commands);
    } catch (error) {
      if (!hasCode(error, 'NOLEASE')) throw error;
      link.close(error);
      throw new UnavailableError(error.message);
    }
  }

  /** Makes one attempt to continue the token on link. It requires the turn of the key. */
  async #continueToken(link: Link): Promise<void> {
    const acquire = await this.#buildAcquire(link);
    acquire.push('IFTOKEN', this.#token, 'ATTEMPT', this.core.router.clock.clientId, String(++this.#attemptCount));
    try {
      this.#attach(link, await this.#sendAcquire(link, [acquire]) as Buffer);
    } catch (error) {
      if (isTokenFenced(error)) return this.markLost();
      if (!(error instanceof UnavailableError)) this.#handleEndOfHandle();
      convertToUnavailable(error);
    }
  }

  /** Returns the current link, which has the handle unless the session has ended. */
  async #restoreHandle(state: RetryState): Promise<Link> {
    if (this.isEnded && !state.mayHaveApplied) throw this.#createEndedError();
    const link = await this.core.router.getLink(state.deadline);
    if (!this.isEnded) await this.#continueToken(link);
    return link;
  }

  async #repeatMove(): Promise<void> {
    const { router, settings } = this.core;
    // Without an open link there is nothing to do, because the next link moves all sessions.
    const findTarget = () => (this.isEnded || router.current?.isClosed || router.current === this.#link ? undefined : router.current);
    let failureCount = 0;
    let revocationDeadline = Infinity;
    do {
      try {
        await this.core.runInOrder(this.key, async () => {
          const target = findTarget();
          if (target) await this.#continueToken(target);
        });
      } catch (error) {
        if (!isRetryable(error) && failureCount === 0) settings.onError(error);
        // A revocation has ended the handle. Unless it is undone, the session ends after its grace period.
        if (hasCode(error, 'NOPERM')) {
          revocationDeadline = Math.min(revocationDeadline, performance.now() + (this.options.graceMs ?? DEFAULT_GRACE_MS));
          if (performance.now() >= revocationDeadline) this.markLost();
        }
        await waitForBackoff(failureCount++);
      }
    } while (findTarget());
    this.#move = undefined;
  }

  async #end(options: string[]): Promise<void> {
    const { core } = this;
    this.options.onChange = this.options.onLost = undefined;
    this.#isEnding = true;
    try {
      await core.runCall(this.key, true, async (state) => {
        if (this.isEnded) return;
        // A continuation without a reply may have replaced the token.
        const link = this.#getOpenLink() ?? await this.#restoreHandle(state);
        if (this.isEnded) return;
        await link.send([['ROAM.RELEASE', this.key, this.#token, ...options]]).catch((error: unknown) => {
          if (!isTokenFenced(error)) throw error;
        });
        this.#markEnded();
      });
    } catch (error) {
      // The lease would keep the handle for ever, so the attempts outlast the caller's timeout.
      if (isRetryable(error) && !core.router.isClosed) this.#end(options).catch(() => undefined);
      throw error;
    }
  }

  #reportChange(): void {
    this.#hasChange = true;
    if (this.#isReportingChanges || this.options.onChange === undefined) return;
    this.#isReportingChanges = true;
    // The caller of acquire gets the session first.
    setImmediate(() => void this.#runOnChange());
  }

  async #runOnChange(): Promise<void> {
    while (this.#hasChange && !this.isEnded && !this.core.router.isClosed) {
      this.#hasChange = false;
      try {
        await this.options.onChange?.(this);
      } catch (error) {
        if (error instanceof SessionEndedError || this.core.router.isClosed) continue;
        this.core.settings.onError(error);
        this.#hasChange = true;
        await sleep(CALLBACK_RETRY_DELAY_MS, undefined, { ref: false });
      }
    }
    this.#isReportingChanges = false;
  }
}

/** An unknown outcome of a step that precedes a command does not mean that the command may have been applied. */
function convertToUnavailable(error: unknown): never {
  throw isRetryable(error) ? new UnavailableError((error as Error).message, { cause: error }) : error;
}
