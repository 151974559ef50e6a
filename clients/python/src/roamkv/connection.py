"""One socket to a node."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Sequence
from typing import Any

import redis.asyncio.connection as redis_connection
from redis.exceptions import RedisError, ResponseError

from .encoding import Argument, Command, encode_arguments, join_commands
from .errors import CommandError, OutcomeUnknownError, UnavailableError, is_access_denied, parse_error_reply
from .parser import ReplyParser
from .settings import Settings, parse_address
from .tasks import TaskSet

CLOSE_TIMEOUT_SECONDS = 1
# The callers run after this many replies, so that the node has their next commands while the rest are parsed.
REPLIES_PER_TURN = 128


def _create_socket(address: str, settings: Settings) -> redis_connection.AbstractConnection:
    options: dict[str, Any] = {"protocol": 2, "parser_class": ReplyParser, "socket_timeout": None}
    target = parse_address(address)
    if target is None:
        return redis_connection.UnixDomainSocketConnection(path=address, **options)
    options["host"], options["port"] = target
    if settings.tls is None:
        return redis_connection.Connection(**options)
    return redis_connection.SSLConnection(ssl_ca_certs=settings.tls.ca_file, ssl_check_hostname=True, **options)


def _list_handshake_commands(settings: Settings) -> list[tuple[str, ...]]:
    """On a Unix socket, redis-py would report a failure of its own AUTH as a connection error."""
    commands: list[tuple[str, ...]] = [("CLIENT", "SETINFO", "LIB-NAME", "roamkv-python"), ("ROAM.UNORDERED",)]
    # A node without a password accepts only the form of AUTH that has a name.
    return [("AUTH", settings.username or "default", settings.password), *commands] if settings.password else commands


class Connection:
    """A socket in the mode ROAM.UNORDERED, so that no reply waits for another. It never reconnects or resends."""

    def __init__(self, address: str, settings: Settings, tasks: TaskSet, on_close: Callable[["Connection"], None]) -> None:
        self.address = address
        self.load = 0
        """The sum of the weights of the commands that have no reply yet."""
        self.silent_seconds = 0.0
        """The link adds to this while a reply is due."""
        self.is_ready = False
        self.close_cause: Exception | None = None
        self._socket = _create_socket(address, settings)
        self._on_close = on_close
        self._loop = asyncio.get_running_loop()
        # Maps the index of a command to the result of its batch, the batch's last index, and the command's weight.
        self._pending: dict[int, tuple[asyncio.Future[Any], int, int]] = {}
        self._next_index = 0
        self._unsent: list[Command] = []
        self._has_unsent = asyncio.Event()
        self._task = tasks.start_task(self._run_socket(_list_handshake_commands(settings)))

    def send_commands(self, commands: Sequence[Command], weight: int = 1) -> asyncio.Future[Any]:
        """Send the commands without another in between. The result is the last reply or the first error."""
        if self.close_cause is not None:
            raise UnavailableError(f"no connection to {self.address}: {self.close_cause}")
        if not self._unsent:
            self._has_unsent.set()
        result = self._loop.create_future()
        pending = result, self._next_index + len(commands) - 1, weight
        for command in commands:
            self._pending[self._next_index] = pending
            self._next_index += 1
            self.load += weight
            self._unsent.append(command)
        return result

    def send_command(self, *arguments: Argument) -> asyncio.Future[Any]:
        return self.send_commands([encode_arguments(*arguments)])

    def close(self, cause: Exception) -> None:
        if self.close_cause is not None:
            return
        self.close_cause = cause
        if self._task is not asyncio.current_task():
            self._task.cancel()
        for result, _, _ in self._pending.values():
            if not result.done():
                result.set_exception(self._create_close_error(cause))
        self._pending.clear()
        self._on_close(self)

    def _create_close_error(self, cause: Exception) -> Exception:
        if self.is_ready:
            return OutcomeUnknownError(f"no reply from {self.address}: {cause}")
        if is_access_denied(cause):
            return CommandError(str(cause))
        return UnavailableError(f"no connection to {self.address}: {cause}")

    async def _run_socket(self, handshake: list[tuple[str, ...]]) -> None:
        writer = None
        try:
            await self._socket.connect()  # type: ignore[no-untyped-call]
            await self._socket.send_packed_command(self._socket.pack_commands(handshake))
            for _ in handshake:
                await self._socket.read_response(disconnect_on_error=False)
            # Before Python 3.12, a timeout in the library can swallow the cancellation by close.
            if self.close_cause is None:
                self.is_ready = True
                writer = asyncio.create_task(self._write_commands())
                await self._read_replies()
        except Exception as error:
            self.close(parse_error_reply(str(error)) if isinstance(error, ResponseError) else error)
        finally:
            if writer is not None:
                writer.cancel()
            # A frozen node does not answer the close of TLS.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                    await self._socket.disconnect()

    async def _write_commands(self) -> None:
        try:
            # redis-py would reconnect a closed socket.
            while await self._has_unsent.wait() and self._socket.is_connected:
                self._has_unsent.clear()
                commands, self._unsent = self._unsent, []
                await self._socket.send_packed_command(join_commands(commands), check_health=False)
        except RedisError as error:
            self.close(error)

    async def _read_replies(self) -> None:
        parser = self._socket._parser
        assert isinstance(parser, ReplyParser)
        for reply_count in itertools.count(1):
            if reply_count % REPLIES_PER_TURN == 0:
                await asyncio.sleep(0)
            index, reply = await parser.read_numbered_reply()
            result, last_index, weight = self._pending.pop(index)
            self.load -= weight
            self.silent_seconds = 0
            if result.done():
                continue
            if isinstance(reply, ResponseError):
                result.set_exception(parse_error_reply(str(reply)))
            elif index == last_index:
                result.set_result(reply)


def convert_errors(replies: list[Any]) -> list[Any]:
    """Replace the errors of redis-py in the reply of EXEC."""
    return [CommandError(str(reply)) if isinstance(reply, ResponseError) else reply for reply in replies]
