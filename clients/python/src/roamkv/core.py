"""The state that a client shares with its sessions."""

import asyncio
import contextlib
import inspect
import math
from collections import deque
from collections.abc import Callable
from time import monotonic
from typing import Any, Protocol, TypeVar

from .errors import RoamError, UnavailableError
from .link import Link
from .request import CommandTable
from .retry import Attempt, RetryState, wait_for_retry
from .router import Router
from .settings import Settings
from .tasks import TaskSet

MOVE_BATCH_SIZE = 500
MOVE_BATCH_TIMEOUT_SECONDS = 0.25

T = TypeVar("T")


class TrackedSession(Protocol):
    """What the core needs of a session."""

    generation: int

    def move_to_current_link(self) -> asyncio.Task[None]: ...
    def handle_notice(self, token: bytes, reason: bytes) -> bool: ...
    def mark_lost(self) -> None: ...


async def run_callback(callback: Callable[[T], object], argument: T) -> None:
    """A CancelledError that is not meant for the current task becomes an ordinary failure of callback."""
    try:
        if inspect.isawaitable(result := callback(argument)):
            await result
    except asyncio.CancelledError as error:
        if (task := asyncio.current_task()) is None or task.cancelling():
            raise
        raise RuntimeError(f"{callback!r} has awaited a cancelled future") from error


class Core:
    def __init__(self, addresses: list[str], settings: Settings) -> None:
        self.settings = settings
        self.router = Router(addresses, settings, self._handle_notice, self._handle_new_link)
        self.tasks = TaskSet()
        """Has the tasks that the close of the client cancels."""
        self.shielded_tasks = TaskSet()
        """Has the acquires and releases, which outlast the cancellation of their callers."""
        self.command_table: CommandTable = {}
        self.sessions: dict[bytes, TrackedSession] = {}
        """In the order of their latest acquires, so that a second failover starts with the oldest grace periods."""
        # Has an entry for each key with an operation in progress. It is None until another waits.
        self._key_queues: dict[bytes, deque[asyncio.Future[None]] | None] = {}

    def try_lock_key(self, key: bytes) -> bool:
        if key in self._key_queues:
            return False
        self._key_queues[key] = None
        return True

    def reserve_turn(self, key: bytes) -> asyncio.Future[None]:
        """Take the next position in the order of key. The result is done once the caller has the lock."""
        turn = asyncio.get_running_loop().create_future()
        if self.try_lock_key(key):
            turn.set_result(None)
        else:
            queue = self._key_queues[key] = self._key_queues[key] or deque()
            queue.append(turn)
        return turn

    async def lock_key(self, key: bytes, deadline: float = math.inf, turn: asyncio.Future[None] | None = None) -> None:
        """Admit one operation of key at a time. Otherwise a retry could be applied after a later write."""
        if turn is None:
            if self.try_lock_key(key):
                return
            turn = self.reserve_turn(key)
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self.unlock_key(key)
            raise
        if monotonic() > deadline:
            self.unlock_key(key)
            raise UnavailableError("the call has timed out behind earlier calls on its key")

    def unlock_key(self, key: bytes) -> None:
        queue = self._key_queues[key]
        while queue:
            if not (turn := queue.popleft()).cancelled():
                turn.set_result(None)
                return
        del self._key_queues[key]

    async def run_call(self, key: bytes, is_write: bool, attempt: Attempt[T], turn: asyncio.Future[None] | None = None) -> T:
        """Repeat attempt until it has a final result. The timeout includes the wait for earlier calls on key."""
        state = RetryState(monotonic() + self.settings.timeout_seconds, is_write)
        await self.lock_key(key, state.deadline, turn)
        try:
            while True:
                try:
                    return await attempt(state)
                except RoamError as error:
                    await wait_for_retry(self.router, state, error)
        finally:
            self.unlock_key(key)

    def start_shielded_write(self, key: bytes, attempt: Attempt[None]) -> asyncio.Task[None]:
        """Run a call in a task, but in the order of this call, because that task starts only later."""
        return self.shielded_tasks.start_task(self.run_call(key, True, attempt, self.reserve_turn(key)))

    async def close(self) -> None:
        self.tasks.cancel_tasks()
        await self.router.close()
        await self.shielded_tasks.wait_for_tasks()

    def _deliver_notice(self, key: bytes, token: bytes, reason: bytes) -> bool:
        return key in self.sessions and self.sessions[key].handle_notice(token, reason)

    def _handle_notice(self, key: bytes, token: bytes, reason: bytes) -> None:
        """A notice can overtake the reply with its token, so it then waits for the acquire in progress."""

        async def deliver_in_order() -> None:
            await self.lock_key(key)
            self._deliver_notice(key, token, reason)
            self.unlock_key(key)

        if not self._deliver_notice(key, token, reason) and key in self._key_queues:
            self.tasks.start_task(deliver_in_order())

    def _handle_new_link(self, link: Link) -> None:
        self.tasks.start_task(self._move_sessions(link))

    async def _move_sessions(self, link: Link) -> None:
        """Pace the moves by the faster half of each batch, so that unavailable keys do not slow them down."""
        sessions = list(self.sessions.values())
        for start in range(0, len(sessions), MOVE_BATCH_SIZE):
            if link is not self.router.current or link.is_closed:
                return
            batch = sessions[start : start + MOVE_BATCH_SIZE]
            finished: asyncio.Queue[Any] = asyncio.Queue()
            for session in batch:
                session.move_to_current_link().add_done_callback(finished.put_nowait)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MOVE_BATCH_TIMEOUT_SECONDS):
                    for _ in range(len(batch) // 2):
                        await finished.get()
