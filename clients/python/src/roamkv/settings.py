"""The options of a client, and its addresses."""

import logging
import os
import re
from collections.abc import Callable
from dataclasses import dataclass, field

MIN_LEASE_SECONDS = 0.1
MAX_DURATION_SECONDS = 3600
MAX_PORT = 65535


@dataclass(frozen=True)
class TlsOptions:
    """Enables TLS on TCP connections. The authorities in ca_file are trusted besides the system's."""

    ca_file: str | None = None

    def __post_init__(self) -> None:
        # redis-py would report this as a failure to connect, after the timeout.
        if self.ca_file is not None and not os.path.exists(self.ca_file):
            raise ValueError(f"ca_file {self.ca_file!r} does not exist")


def log_error(error: Exception) -> None:
    logging.getLogger("roamkv").error("%s", error, exc_info=error)


@dataclass(frozen=True)
class Settings:
    """The arguments of connect."""

    username: str | None
    password: str | None = field(repr=False)
    tls: TlsOptions | None
    timeout_seconds: float
    lease_seconds: float
    failover_seconds: float
    return_delay_seconds: float
    on_error: Callable[[Exception], object]

    def __post_init__(self) -> None:
        for name in ("timeout_seconds", "lease_seconds", "failover_seconds", "return_delay_seconds"):
            value, minimum = getattr(self, name), MIN_LEASE_SECONDS if name == "lease_seconds" else 0.001
            if not minimum <= value <= MAX_DURATION_SECONDS:
                raise ValueError(f"{name} is {value}, but must be from {minimum} to {MAX_DURATION_SECONDS}")


def parse_address(address: str) -> tuple[str, int] | None:
    """Return the host and the port, or None for the path of a Unix socket."""
    if address.startswith("/"):
        return None
    match = re.fullmatch(r"(?:\[(.+)\]|([^:/]+)):(\d{1,5})", address)
    if match is None or int(match[3]) > MAX_PORT:
        raise ValueError(f"address {address!r} is neither HOST:PORT nor the absolute path of a Unix socket")
    return match[1] or match[2], int(match[3])
