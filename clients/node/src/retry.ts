import { setTimeout as sleep } from 'node:timers/promises';
import { isRetryable, OutcomeUnknownError, RoamError, UnavailableError } from './errors.js';
import type { Router } from './router.js';

const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 1000;

/** The state of one call across its attempts. */
export interface RetryState {
  /** A value of performance.now(), after which no attempt starts. */
  deadline: number;
  isWrite: boolean;
  failureCount: number;
  mayHaveApplied: boolean;
}

export function waitForBackoff(failureCount: number): Promise<void> {
  return sleep(Math.min(MIN_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2));
}

/** Throws the call's error if no attempt may follow error. It says whether any attempt may have been applied. */
export async function waitForRetry(router: Router, state: RetryState, error: unknown): Promise<void> {
  if (!(error instanceof RoamError)) throw error;
  state.mayHaveApplied ||= state.isWrite && error.mayHaveApplied;
  if (!isRetryable(error) || router.isClosed || performance.now() >= state.deadline) throw createFinalError(error, state.mayHaveApplied);
  await waitForBackoff(state.failureCount++);
}

function createFinalError(last: RoamError, mayHaveApplied: boolean): RoamError {
  if (last instanceof UnavailableError || last instanceof OutcomeUnknownError) {
    return last.mayHaveApplied === mayHaveApplied ? last : new (mayHaveApplied ? OutcomeUnknownError : UnavailableError)(last.message, { cause: last });
  }
  last.mayHaveApplied = mayHaveApplied;
  return last;
}
