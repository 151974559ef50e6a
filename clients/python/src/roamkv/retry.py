"""The attempts of one call."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from time import monotonic
from typing import TypeVar

from .encoding import Command, encode_argument
from .errors import OutcomeUnknownError, RoamError, UnavailableError, is_retryable
from .router import Router

MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 1
MAX_BACKOFF_EXPONENT = 10
ONCE = encode_argument("ROAM.ONCE")

T = TypeVar("T")


@dataclass(slots=True)
class RetryState:
    """The state of one call across its attempts. None starts after deadline, a value of time.monotonic."""

    deadline: float
    is_write: bool
    failure_count: int = 0
    may_have_applied: bool = False
    request_prefix: Command = ()

    def get_request_prefix(self, router: Router) -> Command:
        """Return the words of ROAM.ONCE, which are the same for all attempts of a write."""
        if self.is_write and not self.request_prefix:
            self.request_prefix = ONCE, encode_argument(router.clock.create_request_id())
        return self.request_prefix


Attempt = Callable[[RetryState], Awaitable[T]]


async def wait_for_backoff(failure_count: int) -> None:
    backoff_seconds = min(MIN_BACKOFF_SECONDS * 2 ** min(failure_count, MAX_BACKOFF_EXPONENT), MAX_BACKOFF_SECONDS)
    await asyncio.sleep(backoff_seconds * random.uniform(0.5, 1))


async def wait_for_retry(router: Router, state: RetryState, error: RoamError) -> None:
    """Raise the call's error if no attempt may follow error. It says whether any attempt may have been applied."""
    state.may_have_applied |= state.is_write and error.may_have_applied
    if not is_retryable(error) or router.is_closed or monotonic() >= state.deadline:
        if isinstance(error, UnavailableError | OutcomeUnknownError) and error.may_have_applied != state.may_have_applied:
            raise (OutcomeUnknownError if state.may_have_applied else UnavailableError)(str(error)) from error
        error.may_have_applied = state.may_have_applied
        raise error
    await wait_for_backoff(state.failure_count)
    state.failure_count += 1
