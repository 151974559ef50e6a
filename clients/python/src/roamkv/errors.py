"""The errors of calls, and the classification of error replies."""

from typing import Any


class RoamError(Exception):
    """The base class of all errors of a call. If may_have_applied is false, the call has changed nothing and never will."""

    may_have_applied = False


class UnavailableError(RoamError):
    """The call was not applied before its timeout, or before the client was closed. It is safe to repeat."""


class OutcomeUnknownError(RoamError):
    """The write may have been applied, or may be applied later. Read the record instead of repeating it."""

    may_have_applied = True


class SessionEndedError(RoamError):
    """The session was released or lost, and the call was not applied."""


class StaleGenerationError(RoamError):
    """The record was acquired with a higher generation, so a later connection of the device has it."""


class CommandError(RoamError):
    """The node has refused the command."""

    @property
    def code(self) -> str:
        """The first word of the reply, such as WRONGTYPE, QUEUEFULL or NOPERM."""
        return str(self).partition(" ")[0]


class TransactionError(RoamError):
    """A command of a transaction has failed, and has a CommandError in replies. As in Redis, the others were applied."""

    may_have_applied = True

    def __init__(self, replies: list[Any], first_failure: CommandError) -> None:
        super().__init__(f"a command of the transaction has failed: {first_failure}")
        self.replies = replies


def parse_error_reply(message: str) -> RoamError:
    if message.startswith("TRYAGAIN"):
        return UnavailableError(message)
    return OutcomeUnknownError(message) if message.startswith("UNKNOWN") else CommandError(message)


def has_code(error: BaseException | None, *codes: str) -> bool:
    return isinstance(error, CommandError) and error.code in codes


def is_access_denied(error: BaseException | None) -> bool:
    return has_code(error, "WRONGPASS", "NOAUTH", "NOPERM")


def is_token_fenced(error: BaseException) -> bool:
    """A failed ROAM.REQUIRELOCK has the same code as a token that is not current."""
    return has_code(error, "FENCED") and "lock is not held" not in str(error)


def is_generation_stale(error: BaseException) -> bool:
    return has_code(error, "APPLIED") or (has_code(error, "FENCED") and "stale generation" in str(error))


def is_retryable(error: BaseException) -> bool:
    return isinstance(error, UnavailableError | OutcomeUnknownError) and "request id expired" not in str(error)
