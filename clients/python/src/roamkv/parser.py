"""The parser of redis-py, adapted to numbered replies."""

import re
from typing import Any

from redis._parsers import _AsyncRESP2Parser
from redis.exceptions import ResponseError

READ_BYTES = 1 << 16
# Matches the index of a numbered reply, and the value too if that is an integer.
NUMBERED_REPLY = re.compile(rb"\*2\r\n:(\d+)\r\n(?::(-?\d+)\r\n)?")


class ReplyParser(_AsyncRESP2Parser):
    """Reads many replies from the stream at once. The base class reads each line by itself, in a third of a call's time.

    The base class parses from _buffer at _pos, and continues in the stream at the end of _buffer.
    """

    @classmethod
    def parse_error(cls, response: str) -> ResponseError:
        """Keep the first word of an error reply, which redis-py removes from those that it knows."""
        return ResponseError(response)

    async def read_numbered_reply(self) -> tuple[int, Any]:
        """Raise an error reply without an index, after which the node closes the connection."""
        if self._pos >= len(self._buffer):
            await self._fill_buffer()
        match = NUMBERED_REPLY.match(self._buffer, self._pos)
        if match is None:
            reply: Any = await self._read_response()
            if isinstance(reply, ResponseError):
                raise reply
            return reply[0], reply[1]
        self._pos = match.end()
        index, integer = match.groups()
        return int(index), int(integer) if integer else await self._read_response()

    async def _fill_buffer(self) -> None:
        assert self._stream is not None
        self._chunks.clear()
        self._buffer, self._pos = await self._stream.read(READ_BYTES), 0
        # The base class fails if the end of _buffer splits a CRLF.
        if self._buffer.endswith(b"\r"):
            self._buffer += await self._stream.readexactly(1)
