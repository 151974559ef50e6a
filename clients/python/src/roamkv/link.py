"""The connections and the client lease on one node."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from time import monotonic
from typing import Any

from .clock import ClusterClock
from .connection import Connection
from .encoding import Command
from .errors import RoamError, UnavailableError
from .settings import Settings
from .tasks import TaskSet

HEARTBEAT_INTERVAL_SECONDS = 0.5
WATCHDOG_INTERVAL_SECONDS = 0.25
MIN_OPEN_TIMEOUT_SECONDS = 5
# A node that loses contact delays ROAM.NODES for 3 s, until it reports its isolation.
MAX_CONTACT_WAIT_SECONDS = 4
# A connection that has had no reply for this time gets a PING. After twice this time it counts as broken.
PING_DELAY_SECONDS = 10
NOTICE_WAIT_MILLISECONDS = 5000
# A node stops reading from a connection that has 1,024 commands or 64 reads in progress.
MAX_CONNECTION_LOAD = 1000
READ_WEIGHT = 16
MAX_POOL_SIZE = 32

NoticeHandler = Callable[[bytes, bytes, bytes], None]


class Link:
    """If one of its connections breaks, all close and the lease expires. on_update follows heartbeats and each change."""

    def __init__(
        self,
        address: str,
        settings: Settings,
        clock: ClusterClock,
        tasks: TaskSet,
        on_notice: NoticeHandler,
        on_update: Callable[["Link"], None],
    ) -> None:
        self.address = address
        self.is_closed = False
        self.is_draining = False
        self.is_suspected = False
        """The node is isolated or silent. The link stays open until another replaces it, since all nodes may be isolated (N9)."""
        self.member_addresses: list[str] = []
        self.user_count = 0
        """The number of sessions and event subscribers that need the link."""
        self._settings, self._clock, self._tasks, self._on_notice, self._on_update = settings, clock, tasks, on_notice, on_update
        self._is_open = False
        self._loops = TaskSet()
        self._connections: set[Connection] = set()
        self._pool: list[Connection] = []
        self._lease: bytes | None = None
        # An event wakes all callers in one turn of the event loop, where a lock would admit one in each.
        self._lease_attempt: asyncio.Event | None = None
        self._lease_failure: tuple[float, RoamError] | None = None
        self._control = self.open_connection()
        self._control_timeout_seconds = max(settings.failover_seconds, MIN_OPEN_TIMEOUT_SECONDS)
        self._start_loop(self._watch_silence)

    @property
    def is_idle(self) -> bool:
        return self.user_count == 0 and all(connection.load == 0 for connection in self._pool)

    async def open(self) -> None:
        """Fail unless the node has contact with its cluster and is not draining."""
        try:
            await self._send_heartbeat()
            if self.is_draining:
                raise UnavailableError(f"the node at {self.address} is draining")
        except Exception as error:
            self.close(error)
            raise
        self._control_timeout_seconds = self._settings.failover_seconds + MAX_CONTACT_WAIT_SECONDS
        self._is_open = True
        self._start_loop(self._repeat_heartbeats)

    def close(self, cause: Exception) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._loops.cancel_tasks()
        for connection in list(self._connections):
            connection.close(cause)
        self._on_update(self)

    def send_commands(self, commands: Sequence[Command], weight: int = 1) -> asyncio.Future[Any]:
        return self._pick_connection(weight * len(commands)).send_commands(commands, weight)

    async def send_separately(self, commands: Sequence[Command]) -> Any:
        """Send a request that may make the node close its connection, which then does not end the link."""
        connection = self.open_connection(is_essential=False)
        self.user_count += 1
        try:
            return await connection.send_commands(commands)
        finally:
            self.user_count -= 1
            self.close_connection(connection)

    async def get_lease(self) -> bytes:
        """Create the lease at the first call, because a client without sessions needs none, and a read-only user gets none."""
        started_at = monotonic()
        while self._lease is None:
            if self._lease_failure is not None and self._lease_failure[0] > started_at:
                failure = self._lease_failure[1]
                raise type(failure)(str(failure))
            if self._lease_attempt is not None:
                await self._lease_attempt.wait()
                continue
            self._lease_attempt = attempt = asyncio.Event()
            try:
                self._lease = await self._create_lease()
            finally:
                self._lease_attempt = None
                attempt.set()
        return self._lease

    def open_connection(self, is_essential: bool = True) -> Connection:
        if self.is_closed:
            raise UnavailableError(f"no connection to {self.address}")
        connection = Connection(
            self.address, self._settings, self._tasks, lambda closed: self._handle_close(closed, is_essential)
        )
        self._connections.add(connection)
        return connection

    def close_connection(self, connection: Connection) -> None:
        """Close a connection that has had no acquire, and keep the link."""
        self._connections.discard(connection)
        connection.close(ConnectionError("the connection is no longer needed"))

    def _handle_close(self, closed: Connection, is_essential: bool) -> None:
        self._pool = [connection for connection in self._pool if connection is not closed]
        if closed in self._connections:
            self._connections.remove(closed)
            # A token may have been lost with the connection. Only the expiry of the lease ends its handle.
            if is_essential and closed.is_ready and closed.close_cause is not None:
                self.close(closed.close_cause)

    def _pick_connection(self, added_load: int) -> Connection:
        for connection in self._pool:
            if connection.load == 0 or connection.load + added_load <= MAX_CONNECTION_LOAD:
                return connection
        if len(self._pool) == MAX_POOL_SIZE:
            return min(self._pool, key=lambda pooled: pooled.load)
        self._pool.append(self.open_connection())
        return self._pool[-1]

    def _start_loop(self, run_loop: Callable[[], Coroutine[Any, Any, None]]) -> None:
        async def run_until_failure() -> None:
            try:
                await run_loop()
            except Exception as error:
                self.close(error)

        if not self.is_closed:
            self._loops.start_task(run_until_failure())

    async def _create_lease(self) -> bytes:
        connection = self.open_connection()
        try:
            lease: bytes = await connection.send_command("ROAM.LEASE", round(self._settings.lease_seconds * 1000))
        except BaseException as error:
            # The callers that wait for this attempt share the failure, instead of opening a connection each.
            self._lease_failure = (monotonic(), error) if isinstance(error, RoamError) else None
            self.close_connection(connection)
            raise
        self._start_loop(lambda: self._receive_notices(connection, lease))
        return lease

    async def _receive_notices(self, connection: Connection, lease: bytes) -> None:
        cursor = 0
        while not self.is_closed:
            try:
                cursor, notices = await connection.send_command("ROAM.NOTICES", lease, cursor, NOTICE_WAIT_MILLISECONDS)
            except UnavailableError:
                # An isolated node still renews the lease.
                self._mark_suspected()
                await asyncio.sleep(min(HEARTBEAT_INTERVAL_SECONDS, self._settings.lease_seconds / 3))
                continue
            for key, token, reason in notices:
                self._on_notice(key, token, reason)

    async def _repeat_heartbeats(self) -> None:
        while not self.is_closed:
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
            try:
                await self._send_heartbeat()
                self.is_suspected = False
            except UnavailableError:
                self.is_suspected = True
            self._on_update(self)

    def _mark_suspected(self) -> None:
        if not self.is_suspected:
            self.is_suspected = True
            self._on_update(self)

    async def _send_heartbeat(self) -> None:
        """ROAM.NODES fails on a node that is cut off."""
        self.is_draining = b"roamkv_draining:1" in await self._control.send_command("INFO", "server")
        self.member_addresses = [member[2].decode() for member in await self._control.send_command("ROAM.NODES")]
        sent_at = monotonic()
        seconds, microseconds = await self._control.send_command("TIME")
        self._clock.add_sample(int(seconds) + int(microseconds) / 1e6, sent_at)

    async def _watch_silence(self) -> None:
        """Count ticks instead of time, so that a blocked event loop is not taken for a silent node."""
        while not self.is_closed:
            await asyncio.sleep(WATCHDOG_INTERVAL_SECONDS)
            for connection in list(self._connections):
                connection.silent_seconds = connection.silent_seconds + WATCHDOG_INTERVAL_SECONDS if connection.load else 0
                timeout_seconds = self._control_timeout_seconds if connection is self._control else 2 * PING_DELAY_SECONDS
                if connection.silent_seconds > timeout_seconds:
                    connection.close(TimeoutError(f"no reply for {timeout_seconds} s"))
                elif connection is self._control:
                    if self._is_open and connection.silent_seconds > self._settings.failover_seconds:
                        self._mark_suspected()
                elif connection.silent_seconds == PING_DELAY_SECONDS:
                    with contextlib.suppress(UnavailableError):
                        connection.send_command("PING").cancel()
