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

/** Repeats attempt until it has a final result. The error says whether any attempt may have been applied. */
export async function retryAttempts<T>(router: Router, state: RetryState, attempt: (state: RetryState) => Promise<T>): Promise<T> {
  if (performance.now() > state.deadline) throw new UnavailableError('the call has timed out behind earlier calls on its key');
  for (; ; state.failureCount++) {
    try {
      return await attempt(state);
    } catch (error) {
      if (!(error instanceof RoamError)) throw error;
      state.mayHaveApplied ||= state.isWrite && error.mayHaveApplied;
      if (isRetryable(error) && !router.isClosed && performance.now() < state.deadline) await waitForBackoff(state.failureCount);
      else throw createFinalError(error, state.mayHaveApplied);
    }
  }
}

function createFinalError(last: RoamError, mayHaveApplied: boolean): RoamError {
  if (last instanceof UnavailableError || last instanceof OutcomeUnknownError) {
    return last.mayHaveApplied === mayHaveApplied ? last : new (mayHaveApplied ? OutcomeUnknownError : UnavailableError)(last.message, { cause: last });
  }
  last.mayHaveApplied = mayHaveApplied;
  return last;
}
