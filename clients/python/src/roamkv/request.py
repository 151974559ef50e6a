"""The encoding of calls."""

from collections.abc import Awaitable, Sequence
from typing import Any

from .connection import convert_errors
from .encoding import Argument, BulkString, Command, encode_argument
from .errors import CommandError, TransactionError
from .link import READ_WEIGHT, Link

RecordCommand = tuple[str, *tuple[Argument, ...]]
"""A Redis command without its key, such as ("HINCRBY", "messages", 1)."""
CommandTable = dict[str, tuple[BulkString, bool]]
"""Maps the name of each command on one key to its encoding and whether it writes."""

# A node closes the connection after a command above its limits, which by default are 4 MiB and 65,536 arguments.
MAX_REQUEST_BYTES = 4 << 20
MAX_SHARED_REQUEST_BYTES = MAX_REQUEST_BYTES // 2
ARGUMENT_OVERHEAD_BYTES = 64
# These would change the state of a shared connection, or bypass the sessions.
RESERVED_COMMANDS = {b"watch", b"roam.acquire", b"roam.release", b"roam.ack"}
MULTI, EXEC = encode_argument("MULTI"), encode_argument("EXEC")


def parse_command_table(reply: list[Any]) -> CommandTable:
    """Parse the reply of COMMAND."""
    return {
        name.decode().upper(): (encode_argument(name.upper()), b"write" in flags)
        for name, _, flags, first_key_index, *_ in reply
        if first_key_index == 1 and name not in RESERVED_COMMANDS
    }


def wrap_transaction(commands: Sequence[Command], prefix: Command) -> list[Command]:
    return [(MULTI,), *commands, (*prefix, EXEC)]


def check_acquire_size(commands: Sequence[Command]) -> None:
    """An acquire must use a shared connection, whose close would make all sessions fail over."""
    for command in commands:
        if (size := sum(map(len, command)) + len(command) * ARGUMENT_OVERHEAD_BYTES) > MAX_REQUEST_BYTES:
            raise CommandError(f"ERR a command of the acquire takes {size} bytes, but the limit is {MAX_REQUEST_BYTES}")


class Request:
    """One command or one transaction on a key."""

    __slots__ = ("_is_transaction", "_size", "_weight", "commands", "is_write")

    def __init__(self, table: CommandTable, key: BulkString, commands: Sequence[RecordCommand], is_transaction: bool) -> None:
        self.commands: list[Command] = []
        self.is_write, self._weight, self._size, self._is_transaction = False, 1, 0, is_transaction
        for command in commands:
            entry = table.get(command[0]) or table.get(command[0].upper())
            if entry is None:
                raise CommandError(f"ERR {command[0]!r} is not a command on one record")
            name, is_write = entry
            if is_write:
                self.is_write = True
            else:
                self._weight = READ_WEIGHT
            encoded = [name, key]
            self._size += len(key) + 2 * ARGUMENT_OVERHEAD_BYTES
            for value in command[1:]:
                encoded.append(argument := encode_argument(value))
                self._size += len(argument) + ARGUMENT_OVERHEAD_BYTES
            self.commands.append(tuple(encoded))

    def send_attempt(self, link: Link, prefix: Command) -> Awaitable[Any]:
        """prefix has the words of ROAM.FENCED and ROAM.ONCE."""
        batch = wrap_transaction(self.commands, prefix) if self._is_transaction else [prefix + self.commands[0]]
        reply = link.send_separately(batch) if self._size > MAX_SHARED_REQUEST_BYTES else link.send_commands(batch, self._weight)
        return _check_transaction_reply(reply) if self._is_transaction else reply


async def _check_transaction_reply(exec_reply: Awaitable[list[Any]]) -> list[Any]:
    replies = convert_errors(await exec_reply)
    for reply in replies:
        if isinstance(reply, CommandError):
            raise TransactionError(replies, reply)
    return replies
