"""The encoding of commands. It is by argument, so that a call can reuse its name, its key and its token."""

Argument = str | bytes | bytearray | memoryview | int | float
BulkString = bytes
"""An argument with its length and delimiters."""
Command = tuple[BulkString, ...]


def encode_argument(value: Argument) -> BulkString:
    """The result is a copy of mutable bytes, so a retry sends the same ones."""
    if isinstance(value, str):
        data = value.encode()
    elif isinstance(value, (int, float)) and not isinstance(value, bool):
        data = str(value).encode()
    elif isinstance(value, (bytes, bytearray, memoryview)):
        data = bytes(value)
    else:
        raise TypeError(f"an argument has the type {type(value).__name__}, but must be str, bytes, int or float")
    return b"$%d\r\n%b\r\n" % (len(data), data)


def encode_arguments(*values: Argument) -> Command:
    return tuple(map(encode_argument, values))


def join_commands(commands: list[Command]) -> bytes:
    pieces: list[bytes] = []
    for command in commands:
        pieces.append(b"*%d\r\n" % len(command))
        pieces += command
    return b"".join(pieces)
