import type { Reply } from './connection.js';
import { CommandError, TransactionError } from './errors.js';
import { type Link, READ_WEIGHT } from './link.js';
import type { Command } from './writer.js';

/** A node closes the connection after a command above its limits, which by default are 4 MiB and 65,536 arguments. */
const MAX_REQUEST_BYTES = 4 << 20;
const MAX_SHARED_REQUEST_BYTES = MAX_REQUEST_BYTES / 2;
const ARGUMENT_OVERHEAD_BYTES = 64;

export type Argument = string | Uint8Array | number | bigint;
/** A Redis command without its key, such as `['HINCRBY', 'messages', 1]`. */
export type RecordCommand = readonly [name: string, ...parameters: Argument[]];

/** Copies bytes, because a retry must send the same ones. ioredis would send other types as arbitrary text. */
export function encodeArgument(value: Argument): string | Buffer {
  if (typeof value === 'string') return value;
  if (value instanceof Uint8Array) return Buffer.from(value);
  if (typeof value === 'number' || typeof value === 'bigint') return String(value);
  throw new TypeError(`an argument has the type ${typeof value}, but must be a string, a Uint8Array, a number or a bigint`);
}

/** Maps the name of each command on one key to whether it writes. */
export type CommandTable = Map<string, boolean>;

/** Parses the reply of COMMAND. It omits the commands that would change the state of a shared connection, or bypass the sessions. */
export function parseCommandTable(reply: Reply): CommandTable {
  const table: CommandTable = new Map();
  for (const [name, , flags, firstKeyIndex] of reply as [Buffer, number, Buffer[], number][]) {
    if (firstKeyIndex === 1) table.set(name.toString().toUpperCase(), flags.some((flag) => flag.toString() === 'write'));
  }
  for (const name of ['WATCH', 'ROAM.ACQUIRE', 'ROAM.RELEASE', 'ROAM.ACK']) table.delete(name);
  return table;
}

function measureCommand(command: Command): number {
  let size = 0;
  for (const argument of command) size += Buffer.byteLength(argument) + ARGUMENT_OVERHEAD_BYTES;
  return size;
}

/** An acquire must use a shared connection, whose close would make all sessions fail over. */
export function checkAcquireSize(commands: Command[]): void {
  for (const size of commands.map(measureCommand)) {
    if (size > MAX_REQUEST_BYTES) throw new CommandError(`ERR a command of the acquire takes ${size} bytes, but the limit is ${MAX_REQUEST_BYTES}`);
  }
}

/** One command or one transaction on a key. */
export class Request {
  readonly commands: Command[];
  isWrite = false;
  #hasRead = false;
  #size = 0;

  constructor(table: CommandTable, key: string, commands: readonly RecordCommand[], readonly isTransaction: boolean) {
    this.commands = commands.map(([givenName, ...parameters]) => {
      const name = givenName.toUpperCase();
      const isWrite = table.get(name);
      if (isWrite === undefined) throw new CommandError(`ERR ${JSON.stringify(givenName)} is not a command on one record`);
      this.isWrite ||= isWrite;
      this.#hasRead ||= !isWrite;
      const command: Command = [name, key, ...parameters.map(encodeArgument)];
      this.#size += measureCommand(command);
      return command;
    });
  }

  /** prefix has the words of ROAM.FENCED and ROAM.ONCE. */
  send(link: Link, prefix: string[]): Promise<Reply> {
    const batch = this.isTransaction ? wrapTransaction(this.commands, prefix) : [addPrefix(prefix, this.commands[0]!)];
    const reply = this.#size > MAX_SHARED_REQUEST_BYTES ? link.sendSeparately(batch) : link.send(batch, this.#hasRead ? READ_WEIGHT : 1);
    return this.isTransaction ? reply.then(checkTransactionReply) : reply;
  }
}

function addPrefix(prefix: string[], command: Command): Command {
  return [...prefix, ...command] as Command;
}

export function wrapTransaction(commands: Command[], prefix: string[]): Command[] {
  return [['MULTI'], ...commands, addPrefix(prefix, ['EXEC'])];
}

function checkTransactionReply(reply: Reply): Reply {
  const replies = reply as unknown[];
  const failure = replies.find((element) => element instanceof CommandError);
  if (failure) throw new TransactionError(replies, failure);
  return reply;
}
