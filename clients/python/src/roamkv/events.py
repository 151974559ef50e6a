"""The subscription to events."""

import asyncio
from collections.abc import Callable
from time import monotonic
from typing import Literal, NamedTuple

from .connection import Connection
from .core import Core, run_callback
from .errors import RoamError, is_retryable
from .link import Link
from .retry import wait_for_backoff

EVENT_WAIT_SECONDS = 1
MAX_EVENT_COUNT = 128


class RecordEvent(NamedTuple):
    key: str
    token: int
    """With key and kind, it identifies the event among its repeats."""
    kind: Literal["lost", "expired"]
    data: bytes
    """The will of a lost session."""


EventHandler = Callable[[RecordEvent], object]


async def receive_events(core: Core, handler: EventHandler) -> None:
    failure_count = 0
    while not core.router.is_closed:
        try:
            await _receive_from_link(core, await core.router.get_link(monotonic() + EVENT_WAIT_SECONDS), handler)
            failure_count = 0
        except RoamError as error:
            if not is_retryable(error):
                raise
            await wait_for_backoff(failure_count)
            failure_count += 1


async def _receive_from_link(core: Core, link: Link, handler: EventHandler) -> None:
    # The node tells subscribers apart by their connections.
    connection = link.open_connection(is_essential=False)
    link.user_count += 1
    try:
        while link is core.router.current:
            events = await connection.send_command("ROAM.EVENTS", EVENT_WAIT_SECONDS * 1000, "COUNT", MAX_EVENT_COUNT)
            await asyncio.gather(*(_handle_event(core, connection, handler, event) for event in events))
    finally:
        link.user_count -= 1
        link.close_connection(connection)


async def _handle_event(core: Core, connection: Connection, handler: EventHandler, reply: list[bytes]) -> None:
    key, token, kind, data = reply
    event = RecordEvent(key.decode(errors="replace"), int(token), "lost" if kind == b"lost" else "expired", data)
    try:
        await run_callback(handler, event)
    except Exception as error:
        core.settings.on_error(error)
        return
    try:
        await connection.send_command("ROAM.ACK", key, token, kind)
    except RoamError as error:
        # The cluster repeats an event whose acknowledgement is lost.
        if not is_retryable(error):
            core.settings.on_error(error)
