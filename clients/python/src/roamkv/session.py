"""A session: its acquire, its fenced calls, its continuations and its end."""

import asyncio
import contextlib
import math
import operator
from abc import abstractmethod
from collections.abc import Callable, Sequence
from time import monotonic
from typing import Any

from .core import Core, run_callback
from .encoding import Command, encode_arguments
from .errors import (
    CommandError,
    OutcomeUnknownError,
    RoamError,
    SessionEndedError,
    StaleGenerationError,
    UnavailableError,
    has_code,
    is_generation_stale,
    is_retryable,
    is_token_fenced,
)
from .link import Link
from .record import RecordCalls
from .request import RecordCommand, Request, check_acquire_size, wrap_transaction
from .retry import RetryState, wait_for_backoff, wait_for_retry

# A default generation is cluster time in nanoseconds, rounded down to a millisecond. The digits below count the attempts.
GENERATIONS_PER_MILLISECOND = 1_000_000
# Clients estimate cluster time differently, so for this long a stale default generation is replaced with a later one.
CLOCK_TOLERANCE_SECONDS = 1
CALLBACK_RETRY_DELAY_SECONDS = 1
# The default of a node's grace_period.
DEFAULT_GRACE_SECONDS = 45


class Session(RecordCalls):
    """The exclusive claim on a record. Its calls raise SessionEndedError once another acquire has replaced it."""

    is_ended: bool
    initial_replies: list[Any]
    """The replies of the commands of the acquire."""

    @property
    @abstractmethod
    def token(self) -> int:
        """Rises with each acquire of the key, and with each failover."""

    @property
    @abstractmethod
    def address(self) -> str | None:
        """The address of the node that has the handle. It is None during a failover and after the end."""

    @abstractmethod
    async def release(self) -> None:
        """End the session without its will. After a timeout or a cancellation, the client keeps trying until it is closed."""

    @abstractmethod
    async def abandon(self) -> None:
        """Like release, but cause the will at once."""


SessionCallback = Callable[[Session], object]


def retrieve_exception(task: asyncio.Task[None]) -> bool:
    """Return whether task has failed, and keep asyncio from logging that."""
    return task.cancelled() or task.exception() is not None


class LeasedSession(Session):
    def __init__(
        self,
        core: Core,
        key: str,
        options: Command,
        grace_seconds: float | None,
        on_change: SessionCallback | None,
        on_lost: SessionCallback | None,
    ) -> None:
        super().__init__(key)
        self.is_ended, self.initial_replies, self.generation = False, [], 0
        self._grace_seconds = grace_seconds or DEFAULT_GRACE_SECONDS
        self._core, self._options, self._on_change, self._on_lost = core, options, on_change, on_lost
        self._token = b"0"
        self._fence_prefix: Command = ()
        # Is None if the handle has ended, or may have been replaced by a continuation without a reply.
        self._link: Link | None = None
        self._attempt_count = 0
        self._move: asyncio.Task[None] | None = None
        self._is_ending = self._has_change = self._is_reporting_changes = False

    @property
    def token(self) -> int:
        return int(self._token)

    @property
    def address(self) -> str | None:
        link = self._get_open_link()
        return link.address if link else None

    async def acquire(self, generation: int | None, commands: Sequence[RecordCommand]) -> None:
        task = self._start_acquire(generation, commands)
        try:
            await asyncio.shield(task)
        except asyncio.CancelledError:
            # The lease would keep the handle for ever. A release would drop the will of the device's ended session.
            self._on_change, self._on_lost, self._is_ending = None, None, True
            task.add_done_callback(lambda _: retrieve_exception(task) or self._start_end(encode_arguments("DETACH")))
            raise

    async def release(self) -> None:
        await asyncio.shield(self._start_end(()))

    async def abandon(self) -> None:
        await asyncio.shield(self._start_end(encode_arguments("ABANDON")))

    def handle_notice(self, token: bytes, reason: bytes) -> bool:
        """Return False if token is not the session's."""
        if token != self._token:
            return False
        if reason == b"change":
            self._report_change()
        else:
            self._handle_end_of_handle()
        return True

    def move_to_current_link(self) -> asyncio.Task[None]:
        """The task ends once the handle is on the current link, or the session has ended."""
        # An eager task can end before it is assigned.
        if self._move is None or self._move.done():
            self._move = self._core.tasks.start_task(self._repeat_move())
        return self._move

    def mark_lost(self) -> None:
        if not self.is_ended:
            self._mark_ended()
            self._core.tasks.start_task(self._run_callback(self._on_lost))

    def _start_acquire(self, generation: int | None, commands: Sequence[RecordCommand]) -> asyncio.Task[None]:
        core, key = self._core, self._key_bytes
        initial_commands = Request(core.command_table, self._encoded_key, commands, True).commands
        tolerance_end = monotonic() + CLOCK_TOLERANCE_SECONDS
        self.generation = self._read_generation() if generation is None else operator.index(generation)

        async def attempt(state: RetryState) -> None:
            link = await core.router.get_link(state.deadline)
            if generation is None:
                # A delayed attempt cannot fence its retry, and a retry cannot fence a later connection of the device.
                self.generation = max(self.generation, core.sessions[key].generation if key in core.sessions else 0) + 1
            batch = [await self._build_acquire(link)]
            if self._is_ending:
                raise self._create_ended_error()
            if generation is not None:
                # All attempts have this generation, so a delayed one must yield to its retry by its age.
                batch[0] += encode_arguments("SENTAT", core.router.clock.read_milliseconds())
            if initial_commands:
                batch = wrap_transaction(batch + initial_commands, state.get_request_prefix(core.router))
            check_acquire_size(batch)
            try:
                reply = await self._send_acquire(link, batch)
            except CommandError as error:
                if not is_generation_stale(error):
                    raise
                if generation is not None or state.may_have_applied or monotonic() > tolerance_end:
                    raise StaleGenerationError(str(error)) from None
                self.generation = self._read_generation()
                raise UnavailableError(str(error)) from None
            token, *self.initial_replies = reply if initial_commands else [reply]
            if key in core.sessions:
                core.sessions[key].mark_lost()
            self._attach_handle(link, token)

        return core.start_shielded_write(key, attempt)

    async def _execute_commands(self, commands: Sequence[RecordCommand], is_transaction: bool) -> Any:
        """Has its own loop, because Core.run_call and a closure would add a tenth to the time of a call."""
        if self._is_ending:
            raise self._create_ended_error()
        core = self._core
        request = Request(core.command_table, self._encoded_key, commands, is_transaction)
        state = RetryState(monotonic() + core.settings.timeout_seconds, request.is_write)
        if not core.try_lock_key(self._key_bytes):
            await core.lock_key(self._key_bytes, state.deadline)
        try:
            while True:
                try:
                    link = self._get_open_link() or await self._restore_handle(state)
                    # After the end, a repeat under the last token still tells whether an earlier attempt was applied.
                    if self.is_ended and not state.may_have_applied:
                        raise self._create_ended_error()
                    return await request.send_attempt(link, self._fence_prefix + state.get_request_prefix(core.router))
                except RoamError as error:
                    await wait_for_retry(core.router, state, self._handle_call_error(state, error))
        finally:
            core.unlock_key(self._key_bytes)

    def _handle_call_error(self, state: RetryState, error: RoamError) -> RoamError:
        """Return the error of the attempt. A refused token proves that no attempt was applied."""
        if not is_token_fenced(error):
            return error
        state.may_have_applied = False
        if self.is_ended:
            return self._create_ended_error()
        self._handle_end_of_handle()
        return UnavailableError(str(error))

    def _read_generation(self) -> int:
        return self._core.router.clock.read_milliseconds() * GENERATIONS_PER_MILLISECOND

    def _create_ended_error(self) -> SessionEndedError:
        return SessionEndedError(f"the session of key {self.key!r} has ended")

    def _get_open_link(self) -> Link | None:
        return None if self._link is None or self._link.is_closed else self._link

    def _set_link(self, link: Link | None) -> None:
        if self._link:
            self._link.user_count -= 1
        if link:
            link.user_count += 1
        self._link = link

    def _attach_handle(self, link: Link, token: bytes) -> None:
        self._token, self._fence_prefix = token, encode_arguments("ROAM.FENCED", token)
        self._set_link(link)
        self._core.sessions.pop(self._key_bytes, None)
        self._core.sessions[self._key_bytes] = self
        # Writes by key cause no notice while the record has no handle.
        self._report_change()
        if link is not self._core.router.current:
            self.move_to_current_link()

    def _mark_ended(self) -> None:
        self.is_ended = True
        self._set_link(None)
        if self._core.sessions.get(self._key_bytes) is self:
            del self._core.sessions[self._key_bytes]

    def _handle_end_of_handle(self) -> None:
        """A drain, an expired lease and a continuation also end a handle. Only a refused IFTOKEN proves a loss."""
        self._set_link(None)
        self.move_to_current_link()

    async def _build_acquire(self, link: Link) -> Command:
        try:
            lease = await link.get_lease()
        except OutcomeUnknownError as error:
            raise UnavailableError(str(error)) from error
        return encode_arguments("ROAM.ACQUIRE", self.key, "LEASE", lease, "GENERATION", self.generation) + self._options

    async def _send_acquire(self, link: Link, commands: Sequence[Command]) -> Any:
        try:
            return await link.send_commands(commands)
        except CommandError as error:
            if not has_code(error, "NOLEASE"):
                raise
            link.close(error)
            raise UnavailableError(str(error)) from None

    async def _continue_token(self, link: Link) -> None:
        """Make one attempt to continue the token on link. It requires the lock of the key."""
        acquire = await self._build_acquire(link)
        self._attempt_count += 1
        condition = encode_arguments("IFTOKEN", self._token, "ATTEMPT", self._core.router.clock.client_id, self._attempt_count)
        try:
            self._attach_handle(link, await self._send_acquire(link, [acquire + condition]))
        except (CommandError, OutcomeUnknownError, asyncio.CancelledError) as error:
            if is_token_fenced(error):
                return self.mark_lost()
            self._handle_end_of_handle()
            if isinstance(error, OutcomeUnknownError):
                # That does not mean that the caller's command may have been applied.
                raise UnavailableError(str(error)) from error
            raise

    async def _restore_handle(self, state: RetryState) -> Link:
        """Return the current link, which has the handle unless the session has ended."""
        if self.is_ended and not state.may_have_applied:
            raise self._create_ended_error()
        link = await self._core.router.get_link(state.deadline)
        if not self.is_ended:
            await self._continue_token(link)
        return link

    def _find_move_target(self) -> Link | None:
        """Without an open link there is nothing to do, because the next link moves all sessions."""
        current = self._core.router.current
        return None if self.is_ended or current is None or current.is_closed or current is self._link else current

    async def _repeat_move(self) -> None:
        failure_count, revocation_deadline = 0, math.inf
        while self._find_move_target():
            try:
                await self._attempt_move()
            except RoamError as error:
                if not is_retryable(error) and failure_count == 0:
                    self._core.settings.on_error(error)
                # A revocation has ended the handle. Unless it is undone, the session ends after its grace period.
                if has_code(error, "NOPERM"):
                    revocation_deadline = min(revocation_deadline, monotonic() + self._grace_seconds)
                    if monotonic() >= revocation_deadline:
                        self.mark_lost()
                await wait_for_backoff(failure_count)
                failure_count += 1
        self._move = None

    async def _attempt_move(self) -> None:
        await self._core.lock_key(self._key_bytes)
        try:
            if target := self._find_move_target():
                await self._continue_token(target)
        finally:
            self._core.unlock_key(self._key_bytes)

    def _start_end(self, options: Command) -> asyncio.Task[None]:
        self._on_change, self._on_lost, self._is_ending = None, None, True

        async def attempt(state: RetryState) -> None:
            if self.is_ended:
                return
            # A continuation without a reply may have replaced the token.
            link = self._get_open_link() or await self._restore_handle(state)
            try:
                if not self.is_ended:
                    await link.send_commands([encode_arguments("ROAM.RELEASE", self.key, self._token) + options])
            except CommandError as error:
                if not is_token_fenced(error):
                    raise
            self._mark_ended()

        def repeat_after_timeout(task: asyncio.Task[None]) -> None:
            # The lease would keep the handle for ever, so the attempts outlast the caller's timeout.
            error = None if task.cancelled() else task.exception()
            if error is not None and is_retryable(error) and not self._core.router.is_closed:
                self._start_end(options)

        task = self._core.start_shielded_write(self._key_bytes, attempt)
        task.add_done_callback(repeat_after_timeout)
        return task

    def _report_change(self) -> None:
        self._has_change = True
        if not self._is_reporting_changes and self._on_change is not None:
            self._is_reporting_changes = True
            self._core.tasks.start_task(self._repeat_on_change())

    async def _repeat_on_change(self) -> None:
        # The caller of acquire gets the session first, which takes two turns of the event loop.
        for _ in range(2):
            await asyncio.sleep(0)
        while self._has_change and not self.is_ended and not self._core.router.is_closed:
            self._has_change = False
            if not await self._run_callback(self._on_change):
                self._has_change = True
                await asyncio.sleep(CALLBACK_RETRY_DELAY_SECONDS)
        self._is_reporting_changes = False

    async def _run_callback(self, callback: SessionCallback | None) -> bool:
        """Return False if callback has failed."""
        try:
            with contextlib.suppress(SessionEndedError):
                if callback is not None:
                    await run_callback(callback, self)
        except Exception as error:
            self._core.settings.on_error(error)
            return False
        return True
