"""The encoding of calls."""

from collections.abc import Sequence
from typing import Any

from .connection import Command, convert_errors
from .errors import CommandError, TransactionError
from .link import READ_WEIGHT, Link

Argument = str | bytes | bytearray | memoryview | int | float
RecordCommand = tuple[str, *tuple[Argument, ...]]
"""A Redis command without its key, such as ("HINCRBY", "messages", 1)."""
CommandTable = dict[str, bool]
"""Maps the name of each command on one key to whether it writes."""

# A node closes the connection after a command above its limits, which by default are 4 MiB and 65,536 arguments.
MAX_SHARED_REQUEST_BYTES = 2 << 20
ARGUMENT_OVERHEAD_BYTES = 64
# These would change the state of a shared connection, or bypass the sessions.
RESERVED_COMMANDS = {b"watch", b"roam.acquire", b"roam.release", b"roam.ack"}


def encode_argument(value: Argument) -> bytes:
    """Copy mutable bytes, because a retry must send the same ones."""
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, (int, float)) and not isinstance(value, bool):
        return str(value).encode()
    if isinstance(value, (bytes, bytearray, memoryview)):
        return bytes(value)
    raise TypeError(f"an argument has the type {type(value).__name__}, but must be str, bytes, int or float")


def parse_command_table(reply: list[Any]) -> CommandTable:
    """Parse the reply of COMMAND."""
    return {
        name.decode().upper(): b"write" in flags
        for name, _, flags, first_key_index, *_ in reply
        if first_key_index == 1 and name not in RESERVED_COMMANDS
    }


def wrap_transaction(commands: Sequence[Command], prefix: Command) -> list[Command]:
    return [(b"MULTI",), *commands, (*prefix, b"EXEC")]


class Request:
    """One command or one transaction on a key."""

    __slots__ = ("_is_transaction", "_size", "_weight", "commands", "is_write")

    def __init__(self, table: CommandTable, key: bytes, commands: Sequence[RecordCommand], is_transaction: bool) -> None:
        self.commands: list[Command] = []
        self.is_write, self._weight, self._size, self._is_transaction = False, 1, 0, is_transaction
        for command in commands:
            is_write = table.get(command[0].upper())
            if is_write is None:
                raise CommandError(f"ERR {command[0]!r} is not a command on one record")
            if is_write:
                self.is_write = True
            else:
                self._weight = READ_WEIGHT
            encoded = (command[0].encode(), key, *map(encode_argument, command[1:]))
            self._size += sum(map(len, encoded)) + len(encoded) * ARGUMENT_OVERHEAD_BYTES
            self.commands.append(encoded)

    async def send_attempt(self, link: Link, prefix: Command) -> Any:
        """prefix has the words of ROAM.FENCED and ROAM.ONCE."""
        batch = wrap_transaction(self.commands, prefix) if self._is_transaction else [prefix + self.commands[0]]
        is_large = self._size > MAX_SHARED_REQUEST_BYTES
        last_reply = await (link.send_separately(batch) if is_large else link.send_commands(batch, self._weight))
        if not self._is_transaction:
            return last_reply
        replies = convert_errors(last_reply)
        for reply in replies:
            if isinstance(reply, CommandError):
                raise TransactionError(replies, reply)
        return replies
