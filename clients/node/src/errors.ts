/** The base class of all errors of a call. */
export class RoamError extends Error {
  /** If false, the call has changed nothing and never will. */
  mayHaveApplied = false;

  constructor(message: string, options?: ErrorOptions) {
    super(message, options);
    this.name = new.target.name;
  }
}

/** The call was not applied before its timeout, or before the client was closed. It is safe to repeat. */
export class UnavailableError extends RoamError {}

/** The write may have been applied, or may be applied later. Read the record instead of repeating it. */
export class OutcomeUnknownError extends RoamError {
  override mayHaveApplied = true;
}

/** The session was released or lost, and the call was not applied. */
export class SessionEndedError extends RoamError {}

/** The record was acquired with a higher generation, so a later connection of the device has it. */
export class StaleGenerationError extends RoamError {}

/** The node has refused the command. */
export class CommandError extends RoamError {
  /** The first word of the reply, such as WRONGTYPE, QUEUEFULL or NOPERM. */
  get code(): string {
    return this.message.split(' ', 1)[0] ?? '';
  }
}

/** A command of a transaction has failed. As in Redis, the others were applied. */
export class TransactionError extends RoamError {
  override mayHaveApplied = true;

  /** replies has a CommandError for each command that has failed, and cause is the first. */
  constructor(readonly replies: unknown[], cause: CommandError) {
    super(`a command of the transaction has failed: ${cause.message}`, { cause });
  }
}

export function parseErrorReply(message: string): RoamError {
  if (message.startsWith('TRYAGAIN')) return new UnavailableError(message);
  return message.startsWith('UNKNOWN') ? new OutcomeUnknownError(message) : new CommandError(message);
}

export function hasCode(error: unknown, ...codes: string[]): error is CommandError {
  return error instanceof CommandError && codes.includes(error.code);
}

/** A failed ROAM.REQUIRELOCK has the same code as a token that is not current. */
export function isTokenFenced(error: unknown): error is CommandError {
  return hasCode(error, 'FENCED') && !error.message.includes('lock is not held');
}

export function isGenerationStale(error: unknown): error is CommandError {
  return hasCode(error, 'APPLIED', 'FENCED') && (error.code === 'APPLIED' || error.message.includes('stale generation'));
}

export function isRetryable(error: unknown): boolean {
  return error instanceof UnavailableError || (error instanceof OutcomeUnknownError && !error.message.includes('request id expired'));
}
