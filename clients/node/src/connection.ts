import { Redis } from 'ioredis';
import { hasCode, OutcomeUnknownError, parseErrorReply, RoamError, UnavailableError } from './errors.js';
import { parseAddress, type Settings } from './options.js';
import { type Command, CommandWriter } from './writer.js';

/** Every string is a Buffer. An integer is a bigint only if a number cannot hold it. */
export type Reply = Buffer | number | bigint | null | Reply[];

interface PendingCommand {
  weight: number;
  resolve: (reply: Reply) => void;
  reject: (error: RoamError) => void;
}

/** With stringNumbers and no replyEncoding, ioredis returns a JavaScript string only for an integer. */
function decodeReply(raw: unknown): unknown {
  if (typeof raw === 'string') return Number.isSafeInteger(Number(raw)) ? Number(raw) : BigInt(raw);
  if (Array.isArray(raw)) return raw.map(decodeReply);
  return raw instanceof Error ? parseErrorReply(raw.message) : raw;
}

/** One socket in the mode ROAM.UNORDERED, so that no reply waits for another. It never reconnects or resends. */
export class Connection {
  /** The sum of the weights of the commands that have no reply yet. */
  load = 0;
  /** The link adds to this while a reply is due. */
  silentMs = 0;
  isReady = false;
  readonly #redis: Redis;
  readonly #writer: CommandWriter;
  readonly #opening: Promise<void>;
  readonly #pending = new Map<number, PendingCommand>();
  readonly #onClose: (connection: Connection, cause: unknown) => void;
  #nextIndex = 0;
  #closeCause: unknown;
  #socketError: Error | undefined;

  constructor(readonly address: string, settings: Settings, onClose: (connection: Connection, cause: unknown) => void) {
    const target = parseAddress(address);
    this.#onClose = onClose;
    this.#redis = new Redis({
      ...target,
      tls: 'path' in target ? undefined : settings.tls,
      // A node without a password accepts only the form of AUTH that has a name.
      username: settings.username ?? (settings.password && 'default'),
      password: settings.password,
      clientInfoTag: 'roamkv',
      protocol: 2,
      stringNumbers: true,
      lazyConnect: true,
      retryStrategy: null,
      enableOfflineQueue: false,
      autoResendUnfulfilledCommands: false,
      enableReadyCheck: false,
      maintNotifications: 'disabled',
      disconnectTimeout: 0,
    });
    this.#redis.on('error', (error: Error) => (this.#socketError ??= error));
    this.#writer = new CommandWriter(this.#redis, this.#handleReply, this.#handleFailure);
    this.#opening = this.#open();
  }

  async #open(): Promise<void> {
    try {
      await this.#redis.connect();
      await this.#redis.call('ROAM.UNORDERED');
      this.#redis.on('end', () => this.#handleFailure(new Error('the node has closed the connection')));
      this.isReady = true;
    } catch (error) {
      this.#handleFailure(error);
    }
  }

  /** Sends the commands without another in between, and returns the last reply or the first error. */
  send(commands: Command[], weight = 1): Promise<Reply> {
    this.load += weight * commands.length;
    return this.isReady ? this.#write(commands, weight) : this.#opening.then(() => this.#write(commands, weight));
  }

  close(cause: unknown): void {
    if (this.#closeCause !== undefined) return;
    this.#closeCause = cause;
    this.#redis.disconnect();
    const pending = [...this.#pending.values()];
    this.#pending.clear();
    for (const { reject } of pending) reject(new OutcomeUnknownError(`no reply from ${this.address}`, { cause }));
    this.#onClose(this, cause);
  }

  #write(commands: Command[], weight: number): Promise<Reply> {
    const cause = this.#closeCause;
    if (cause !== undefined) {
      const isRefusal = hasCode(cause, 'WRONGPASS', 'NOAUTH', 'NOPERM');
      return Promise.reject(isRefusal ? parseErrorReply(cause.message) : new UnavailableError(`no connection to ${this.address}: ${(cause as Error).message}`, { cause }));
    }
    if (commands.length === 1) return this.#writeCommand(commands[0]!, weight);
    return Promise.all(commands.map((command) => this.#writeCommand(command, weight))).then((replies) => replies.at(-1)!);
  }

  #writeCommand(command: Command, weight: number): Promise<Reply> {
    return new Promise((resolve, reject) => {
      this.#pending.set(this.#nextIndex++, { weight, resolve, reject });
      this.#writer.send(command);
    });
  }

  // ioredis gives each reply to its oldest command, but the index names the one that it belongs to.
  readonly #handleReply = (numbered: unknown): void => {
    const [index, reply] = decodeReply(numbered) as [number, Reply | RoamError];
    const pending = this.#pending.get(index);
    if (pending === undefined) return;
    this.#pending.delete(index);
    this.load -= pending.weight;
    this.silentMs = 0;
    if (reply instanceof RoamError) pending.reject(reply);
    else pending.resolve(reply);
  };

  readonly #handleFailure = (error: unknown): void => {
    const cause = this.#socketError ?? (error as Error);
    this.close(cause.name === 'ReplyError' ? parseErrorReply(cause.message) : cause);
  };
}
