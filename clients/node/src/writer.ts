import { Command as RedisCommand, type Redis } from 'ioredis';

export type Command = [name: string, ...parameters: (string | Buffer)[]];

/**
 * Sends the commands of one turn of the event loop in one write. It is their stream in sendCommand, as a pipeline of ioredis is.
 * Replies are numbered, so they need no RedisCommand each, which would take a quarter of the time of a call.
 */
export class CommandWriter {
  readonly isPipeline = true;
  readonly destination: { redis: Redis };
  readonly #textCommand = new RedisCommand('');
  /** A RedisCommand that has had a Buffer keeps using a slower encoder. */
  readonly #binaryCommand = new RedisCommand('');
  #chunks: (string | Buffer)[] = [];

  constructor(redis: Redis, onReply: (reply: unknown) => void, onFailure: (error: Error) => void) {
    this.destination = { redis };
    for (const reused of [this.#textCommand, this.#binaryCommand]) {
      reused.resolve = onReply;
      reused.reject = onFailure;
      // A trace would never end, because the command's promise is not settled.
      reused.isTraced = true;
    }
  }

  send(command: Command): void {
    const reused = command.every(isText) ? this.#textCommand : this.#binaryCommand;
    reused.name = command[0];
    reused.args = command.slice(1);
    reused.stringifyArguments();
    this.destination.redis.sendCommand(reused, this);
  }

  /** Is called by ioredis with an encoded command. */
  write(data: string | Buffer): void {
    if (this.#chunks.push(data) === 1) process.nextTick(() => this.#flush());
  }

  #flush(): void {
    const chunks = this.#chunks;
    this.#chunks = [];
    const { stream } = this.destination.redis;
    if (!stream.writable) return;
    stream.cork();
    for (const chunk of chunks.every(isText) ? [chunks.join('')] : chunks) stream.write(chunk);
    stream.uncork();
  }
}

function isText(data: string | Buffer): boolean {
  return typeof data === 'string';
}
