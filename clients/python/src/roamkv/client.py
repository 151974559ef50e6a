"""The entry points of the package."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Self

from .core import Core
from .encoding import encode_arguments
from .events import EventHandler, receive_events
from .record import RecordCalls
from .request import RecordCommand, Request, parse_command_table
from .retry import RetryState
from .session import LeasedSession, Session, SessionCallback
from .settings import Settings, TlsOptions, log_error, parse_address


class _RecordByKey(RecordCalls):
    def __init__(self, core: Core, key: str) -> None:
        super().__init__(key)
        self._core = core

    def _execute_commands(self, commands: Sequence[RecordCommand], is_transaction: bool) -> Awaitable[Any]:
        router = self._core.router
        request = Request(self._core.command_table, self._encoded_key, commands, is_transaction)

        async def attempt(state: RetryState) -> Any:
            return await request.send_attempt(await router.get_link(state.deadline), state.get_request_prefix(router))

        return self._core.run_call(self._key_bytes, request.is_write, attempt)


class Client:
    """A client of one cluster, which connect returns. It belongs to one event loop, and a process needs only one."""

    def __init__(self, core: Core) -> None:
        self._core = core

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def address(self) -> str | None:
        """The address of the node that gets new requests. It is None during a failover."""
        link = self._core.router.current
        return None if link is None or link.is_closed else link.address

    async def acquire(
        self,
        key: str,
        *,
        will: str | bytes | None = None,
        grace_seconds: float | None = None,
        generation: int | None = None,
        reports_expiry: bool = False,
        commands: Sequence[RecordCommand] = (),
        on_change: SessionCallback | None = None,
        on_lost: SessionCallback | None = None,
    ) -> Session:
        """Move the record to this client's node, and fence every earlier session of key. The key need not exist.

        A cancelled call starts no further attempt. If one in progress succeeds, its session ends as after a crash.

        Args:
            will: The data of the "lost" event, which follows if the session ends without a release or a successor.
            grace_seconds: How long the session outlasts its handle. The default is the node's grace_period.
            generation: A number that rises with each connection of the device. The default is the cluster time
                of this call, in nanoseconds.
            reports_expiry: Causes an "expired" event at the record's next expiry.
            commands: Commands that commit with the token, all or none.
            on_change: A function or coroutine function that runs after the acquire, after each failover, and after
                writes by key. Calls do not overlap, and one can stand for several changes. If it raises an
                exception, it runs again after a second.
            on_lost: The same, but it runs once if the session ends without release or abandon, as after a takeover.
        """
        options = () if will is None else encode_arguments("ONLOSS", will)
        if grace_seconds is not None:
            options += encode_arguments("GRACE", round(grace_seconds * 1000))
        if reports_expiry:
            options += encode_arguments("ONEXPIRY")
        if on_change is not None:
            options += encode_arguments("CHANGES")
        session = LeasedSession(self._core, key, options, grace_seconds, on_change, on_lost)
        await session.acquire(generation, commands)
        return session

    def get_record(self, key: str) -> RecordCalls:
        """Return the calls by key. They are not fenced, and leave the record's session alone."""
        return _RecordByKey(self._core, key)

    async def handle_events(self, handler: EventHandler) -> None:
        """Pass events of the whole cluster to handler, up to 128 at a time, until a cancellation or the client's close.

        An event is acknowledged when handler returns. If it raises an exception, the event is repeated after 15 s,
        perhaps to another client.
        """
        await receive_events(self._core, handler)

    async def close(self) -> None:
        """Close all connections, and fail the calls in progress. Sessions that were not released end as after a crash."""
        await self._core.close()


async def connect(
    addresses: str | Sequence[str],
    *,
    username: str | None = None,
    password: str | None = None,
    tls: TlsOptions | None = None,
    timeout_seconds: float = 30,
    lease_seconds: float = 10,
    failover_seconds: float = 2,
    return_delay_seconds: float = 5,
    on_error: Callable[[Exception], object] = log_error,
) -> Client:
    """Connect to a cluster.

    Args:
        addresses: Each is HOST:PORT or the absolute path of a Unix socket, and must lead to one node, not to a load
            balancer. The first is the preferred node. The client learns the other members from the cluster.
        tls: Enables TLS on TCP connections. A Unix socket never has TLS.
        timeout_seconds: How long connect and each call retry. An attempt in progress can add the node's timeout.
        lease_seconds: How long the node keeps the handles of a client that has gone silent.
        failover_seconds: How long a node may be silent before the client fails over.
        return_delay_seconds: How long the client stays on another node before it tries to return to the first address.
        on_error: Receives the errors that no call can raise, such as those of callbacks. The default logs them.
    """
    address_list = [addresses] if isinstance(addresses, str) else list(addresses)
    if not address_list:
        raise ValueError("addresses is empty")
    for address in address_list:
        parse_address(address)
    settings = Settings(username, password, tls, timeout_seconds, lease_seconds, failover_seconds, return_delay_seconds, on_error)
    core = Core(address_list, settings)

    async def list_commands(state: RetryState) -> Any:
        return await (await core.router.get_link(state.deadline)).send_commands([encode_arguments("COMMAND")])

    try:
        core.command_table = parse_command_table(await core.run_call(b"", False, list_commands))
    except BaseException:
        await core.close()
        raise
    return Client(core)
