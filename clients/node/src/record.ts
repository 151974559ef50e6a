import type { Reply } from './connection.js';
import type { Argument, RecordCommand } from './request.js';

export interface QueueLimit {
  maxLength?: number;
  maxBytes?: number;
  /** At a limit, drops the oldest entries instead of failing with QUEUEFULL. */
  dropOldest?: boolean;
}

export interface QueuePage {
  /** At most 1,024. */
  entries: { cursor: string; value: Buffer }[];
  /** The number of entries after the cursor that were removed before this read. */
  missedCount: number;
}

/** The calls on one key. Those of one client run one at a time, in the order in which they were made. */
export abstract class RecordCalls {
  constructor(readonly key: string) {}

  protected abstract execute(commands: readonly RecordCommand[], isTransaction: boolean): Promise<Reply>;

  /** Runs a Redis command, and inserts the key after its name. A write is applied at most once. */
  call(name: string, ...parameters: Argument[]): Promise<Reply> {
    return this.execute([[name, ...parameters]], false);
  }

  /** Runs the commands in one commit. */
  async runTransaction(commands: readonly RecordCommand[]): Promise<Reply[]> {
    return commands.length === 0 ? [] : await this.execute(commands, true) as Reply[];
  }

  /** Returns the sequence number of the new entry, which is no cursor. */
  async enqueue(value: Argument, limit: QueueLimit = {}): Promise<number> {
    const options: Argument[] = limit.dropOldest ? ['DROPOLDEST'] : [];
    if (limit.maxLength !== undefined) options.push('MAXLEN', limit.maxLength);
    if (limit.maxBytes !== undefined) options.push('MAXBYTES', limit.maxBytes);
    return await this.call('ROAM.ENQUEUE', value, ...options) as number;
  }

  /** Returns the entries that follow cursor, or the first ones without it. */
  async readQueue(cursor = '0'): Promise<QueuePage> {
    const [missedCount, entries] = await this.call('ROAM.READQUEUE', cursor, 'WITHMISSED') as [number, [Buffer, Buffer][]];
    return { missedCount, entries: entries.map(([entryCursor, value]) => ({ cursor: entryCursor.toString(), value })) };
  }

  /** Removes the entries up to and including that of cursor, and returns their number. */
  async trimQueue(cursor: string): Promise<number> {
    return await this.call('ROAM.TRIMQUEUE', cursor) as number;
  }
}
