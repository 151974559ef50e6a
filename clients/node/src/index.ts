export { type Client, connect } from './client.js';
export type { Reply } from './connection.js';
export {
  CommandError, OutcomeUnknownError, RoamError, SessionEndedError, StaleGenerationError, TransactionError, UnavailableError,
} from './errors.js';
export type { EventHandler, RecordEvent } from './events.js';
export type { ClientOptions } from './options.js';
export type { QueueLimit, QueuePage, RecordCalls } from './record.js';
export type { Argument, RecordCommand } from './request.js';
export type { AcquireOptions, Session } from './session.js';
