import type { Command, Reply } from './connection.js';
import { CommandError, TransactionError } from './errors.js';
import { type Link, READ_WEIGHT } from './link.js';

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

/** One command or one transaction on a key. */
export class Request {
  readonly commands: Command[];
  isWrite = false;
  #hasRead = false;

  constructor(table: CommandTable, key: string, commands: readonly RecordCommand[], readonly isTransaction: boolean) {
    this.commands = commands.map(([givenName, ...parameters]) => {
      const name = givenName.toUpperCase();
      const isWrite = table.get(name);
      if (isWrite === undefined) throw new CommandError(`ERR ${JSON.stringify(givenName)} is not a command on one record`);
      this.isWrite ||= isWrite;
      this.#hasRead ||= !isWrite;
      return [name, key, ...parameters.map(encodeArgument)];
    });
  }

  /** prefix has the words of ROAM.FENCED and ROAM.ONCE. */
  send(link: Link, prefix: string[]): Promise<Reply> {
    const weight = this.#hasRead ? READ_WEIGHT : 1;
    if (!this.isTransaction) return link.send([addPrefix(prefix, this.commands[0]!)], weight);
    return link.send(wrapTransaction(this.commands, prefix), weight).then(checkTransactionReply);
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
