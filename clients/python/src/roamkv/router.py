"""The choice of a node."""

import asyncio
import contextlib
import random
from collections.abc import Callable
from time import monotonic

from .clock import ClusterClock
from .errors import CommandError, UnavailableError, is_access_denied
from .link import Link, NoticeHandler
from .settings import Settings
from .tasks import TaskSet

# A frozen node accepts connections and never replies, so the next address is tried after this time.
PROBE_INTERVAL_SECONDS = 0.25
MAX_RETURN_INTERVAL_SECONDS = 1


class Router:
    """Chooses the node that gets new requests: the first address while it works, and otherwise a random one."""

    def __init__(
        self, addresses: list[str], settings: Settings, on_notice: NoticeHandler, on_new_link: Callable[[Link], None]
    ) -> None:
        self.clock = ClusterClock()
        self.current: Link | None = None
        """Stays in place after it has closed, until there is another."""
        self.is_closed = False
        self._addresses, self._settings, self._on_notice, self._on_new_link = addresses, settings, on_notice, on_new_link
        self._tasks = TaskSet()
        # Includes the links that are opening, and the earlier ones that still have users.
        self._links: set[Link] = set()
        self._opening_addresses: set[str] = set()
        self._changed = asyncio.Event()
        self._candidates = list(addresses)
        self._return_at = 0.0
        self._last_failure: Exception | None = None
        self._prober = self._tasks.start_task(self._repeat_probes())

    async def get_link(self, deadline: float) -> Link:
        """Return the current link, and wait for one until deadline, a value of time.monotonic."""
        while self.current is None or self.current.is_closed:
            if self.is_closed:
                raise UnavailableError("the client is closed")
            # During a change of passwords, another node may still accept this one, so only the first connection fails at once.
            if self.current is None and is_access_denied(self._last_failure):
                raise CommandError(str(self._last_failure))
            if monotonic() >= deadline:
                raise UnavailableError(f"no node is available: {self._last_failure or 'none has replied'}")
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(deadline - monotonic()):
                    await self._changed.wait()
        return self.current

    async def close(self) -> None:
        self.is_closed = True
        self._prober.cancel()
        for link in list(self._links):
            link.close(ConnectionError("the client is closed"))
        self._wake_waiters()
        await self._tasks.wait_for_tasks()

    def _wake_waiters(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _handle_link_update(self, link: Link) -> None:
        if link.is_closed:
            self._links.discard(link)
        if link is not self.current:
            if link.is_idle or link.is_suspected:
                link.close(ConnectionError("another node has replaced this one"))
        elif self._needs_link():
            self._probe_next_address()

    def _needs_link(self) -> bool:
        return self.current is None or self.current.is_closed or self.current.is_draining or self.current.is_suspected

    def _is_on_preferred_node(self) -> bool:
        return self.current is not None and self.current.address == self._addresses[0]

    async def _repeat_probes(self) -> None:
        while True:
            self._probe_next_address()
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    def _probe_next_address(self) -> None:
        if self._needs_link():
            self._candidates = self._candidates or self._list_candidates()
            if self._candidates:
                self._start_probe(self._candidates.pop(0))
        elif not self._is_on_preferred_node() and monotonic() >= self._return_at:
            self._return_at = monotonic() + min(self._settings.return_delay_seconds, MAX_RETURN_INTERVAL_SECONDS)
            self._start_probe(self._addresses[0])

    def _list_candidates(self) -> list[str]:
        """The order is random, so that the clients of a failed node spread over the others. That node comes last."""
        failed_address, members = (self.current.address, self.current.member_addresses) if self.current else (None, [])
        known = {*self._addresses, *members} - self._opening_addresses
        return sorted(known, key=lambda address: (address == failed_address, random.random()))

    def _start_probe(self, address: str) -> None:
        if not self.is_closed and address not in self._opening_addresses:
            self._opening_addresses.add(address)
            self._tasks.start_task(self._probe_address(address))

    async def _probe_address(self, address: str) -> None:
        try:
            if not self.is_closed:
                link = Link(address, self._settings, self.clock, self._tasks, self._on_notice, self._handle_link_update)
                self._links.add(link)
                await link.open()
                self._adopt_link(link)
        except Exception as error:
            self._last_failure = error
            if self.current is None and is_access_denied(error):
                self._wake_waiters()
            elif self._needs_link() and self._candidates:
                self._probe_next_address()
        finally:
            self._opening_addresses.remove(address)

    def _adopt_link(self, link: Link) -> None:
        is_return = link.address == self._addresses[0] and not self._is_on_preferred_node()
        if link.is_closed or not (self._needs_link() or is_return):
            link.close(ConnectionError("another node has replied first"))
            return
        previous, self.current, self._candidates = self.current, link, []
        if previous is not None and previous.is_suspected:
            previous.close(ConnectionError("the node is isolated or silent"))
        self._return_at = monotonic() + self._settings.return_delay_seconds
        self._wake_waiters()
        self._on_new_link(link)
