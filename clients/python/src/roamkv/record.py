"""The calls that sessions and keys have in common."""

from abc import ABC, abstractmethod
from collections.abc import Awaitable, Sequence
from typing import Any, NamedTuple

from .encoding import Argument, encode_argument
from .request import RecordCommand


class QueueEntry(NamedTuple):
    cursor: str
    value: bytes


class QueuePage(NamedTuple):
    entries: list[QueueEntry]
    """At most 1,024."""
    missed_count: int
    """The number of entries after the cursor that were removed before this read."""


class RecordCalls(ABC):
    """The calls on one key. Those of one client run one at a time, in the order in which they start.

    A write that is cancelled has an unknown outcome.
    """

    def __init__(self, key: str) -> None:
        if not isinstance(key, str):
            raise TypeError(f"key has the type {type(key).__name__}, but must be str")
        self.key = key
        self._key_bytes = key.encode()
        self._encoded_key = encode_argument(key)

    @abstractmethod
    def _execute_commands(self, commands: Sequence[RecordCommand], is_transaction: bool) -> Awaitable[Any]: ...

    async def call(self, name: str, *arguments: Argument) -> Any:
        """Run a Redis command, and insert the key after its name. A write is applied at most once.

        The reply is bytes, an int, None, or a list of those.
        """
        return await self._execute_commands(((name, *arguments),), False)

    async def run_transaction(self, commands: Sequence[RecordCommand]) -> list[Any]:
        """Run the commands in one commit, and return their replies."""
        return list(await self._execute_commands(commands, True)) if commands else []

    async def enqueue(
        self, value: Argument, *, max_length: int | None = None, max_bytes: int | None = None, drop_oldest: bool = False
    ) -> int:
        """Return the sequence number of the new entry, which is no cursor.

        At a limit it fails with the code QUEUEFULL, or with drop_oldest drops the oldest entries.
        """
        options: list[Argument] = ["DROPOLDEST"] if drop_oldest else []
        for name, limit in (("MAXLEN", max_length), ("MAXBYTES", max_bytes)):
            if limit is not None:
                options += [name, limit]
        return int(await self.call("ROAM.ENQUEUE", value, *options))

    async def read_queue(self, cursor: str = "0") -> QueuePage:
        """Return the entries that follow cursor, or the first ones without it."""
        missed_count, entries = await self.call("ROAM.READQUEUE", cursor, "WITHMISSED")
        return QueuePage([QueueEntry(entry_cursor.decode(), value) for entry_cursor, value in entries], missed_count)

    async def trim_queue(self, cursor: str) -> int:
        """Remove the entries up to and including that of cursor, and return their number."""
        return int(await self.call("ROAM.TRIMQUEUE", cursor))
