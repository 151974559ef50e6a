"""Expected failures, which package internal/testing/knownissue explains."""

import asyncio
import contextlib
import os
import unittest
from collections.abc import AsyncIterator

from test_client import ADDRESSES, ClientTestCase, wait_until

EXPECTED_TIMEOUT_SECONDS = 4


@contextlib.asynccontextmanager
async def expect_timeout(bug_id: str) -> AsyncIterator[None]:
    """Skip the test if the block does not end in time, and fail it otherwise."""
    try:
        async with asyncio.timeout(EXPECTED_TIMEOUT_SECONDS):
            yield
    except TimeoutError:
        if os.environ.get("ROAMKV_FAIL_KNOWN_ISSUES"):
            raise
        raise unittest.SkipTest(f"expected failure, known issue {bug_id}") from None
    raise AssertionError(f"the check of known issue {bug_id} passed; if the bug is fixed, close it and remove this mark")


class KnownIssueTest(ClientTestCase):
    async def test_new_client_is_served_without_most_coordinators(self) -> None:
        async with expect_timeout("K1821"):
            await (await self.open_client(os.environ["ROAMKV_ISOLATED_ADDRESS"])).acquire("new client")

    async def test_session_leaves_node_that_refuses_it(self) -> None:
        session = await (await self.open_client(ADDRESSES)).acquire("full:1")
        await self.detach_handle(session)
        async with expect_timeout("K1573"):
            await wait_until(lambda: session.address == ADDRESSES[1])

    async def test_silent_connection_causes_failover(self) -> None:
        async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            """Drops all input from the first command on the key "silenced" on."""
            is_silent = False
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                while data := await reader.read(1 << 16):
                    if not (is_silent := is_silent or b"silenced" in data):
                        writer.write(data)

        async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            node_reader, node_writer = await asyncio.open_connection(*ADDRESSES[0].split(":"))
            await asyncio.gather(forward_bytes(reader, node_writer), forward_bytes(node_reader, writer))

        proxy = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
        self.addCleanup(proxy.close)
        client = await self.open_client(f"127.0.0.1:{proxy.sockets[0].getsockname()[1]}", timeout_seconds=1, failover_seconds=1)
        call = asyncio.ensure_future(client.get_record("silenced").call("INCR"))
        self.addCleanup(call.cancel)
        async with expect_timeout("K1577"):
            await asyncio.wait([call])

    async def test_waiting_writes_with_values_delay_no_other_key(self) -> None:
        client = await self.open_client()
        calls = [asyncio.ensure_future(client.get_record(f"withheld:GETEX{n}").call("GETEX")) for n in range(200)]
        self.addCleanup(lambda: [call.cancel() for call in calls])
        await asyncio.sleep(0)
        async with expect_timeout("K1578"):
            await client.get_record("beside waiting writes").call("INCR")

    async def test_continuation_does_not_repeat_request_for_expiry_event(self) -> None:
        client, key, tokens = await self.open_client(), "expires-twice", set[int]()
        handling = asyncio.create_task(client.handle_events(lambda event: tokens.add(event.token) if event.key == key else None))
        self.addCleanup(handling.cancel)
        session = await client.acquire(key, reports_expiry=True, commands=[("SET", "first", "PX", 1)])
        await wait_until(lambda: len(tokens) == 1)
        await self.detach_handle(session)
        await session.call("SET", "second", "PX", 1)
        with contextlib.suppress(TimeoutError):
            await wait_until(lambda: len(tokens) == 2)
        async with expect_timeout("K1764"):
            await wait_until(lambda: len(tokens) == 1)
