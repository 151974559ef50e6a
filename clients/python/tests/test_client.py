"""TestSessionClients in test/clients runs these tests on the installed package. Its faultyStore explains the prefixes of keys."""

import asyncio
import contextlib
import os
import types
import unittest
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

import redis.asyncio

import roamkv
from roamkv.link import Link
from roamkv.parser import ReplyParser

ADDRESSES = os.environ["ROAMKV_ADDRESSES"].split(",")
WAIT_TIMEOUT_SECONDS = 120
DEFAULT_OPTIONS: dict[str, Any] = {"timeout_seconds": WAIT_TIMEOUT_SECONDS, "failover_seconds": WAIT_TIMEOUT_SECONDS}
BINARY = bytes([0, 255, 13, 10, 0xC3])

E = TypeVar("E", bound=Exception)


async def wait_until(condition: Callable[[], bool]) -> None:
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not condition():
            await asyncio.sleep(0.01)


class ParserTest(unittest.IsolatedAsyncioTestCase):
    async def test_replies_may_be_split_at_any_byte(self) -> None:
        data = (
            b"*2\r\n:10\r\n:-25\r\n*2\r\n:1\r\n*3\r\n$3\r\n\r\r\n\r\n$-1\r\n+OK\r\n"
            b"*2\r\n:2\r\n-TRYAGAIN later\r\n*2\r\n:3\r\n:0\r\n-ERR Protocol error\r\n"
        )
        for chunk_length in range(1, len(data) + 1):
            stream, parser = asyncio.StreamReader(), ReplyParser(0)
            parser.on_connect(types.SimpleNamespace(_reader=stream, encoder=redis.asyncio.Connection().encoder))  # type: ignore[no-untyped-call]
            feeding = asyncio.create_task(self.feed_chunks(stream, data, chunk_length))
            self.assertEqual(
                [repr(await parser.read_numbered_reply()) for _ in range(4)],
                [*map(repr, [(10, -25), (1, [b"\r\r\n", None, b"OK"]), (2, redis.ResponseError("TRYAGAIN later")), (3, 0)])],
            )
            with self.assertRaisesRegex(redis.ResponseError, "^ERR Protocol error$"):
                await parser.read_numbered_reply()
            with self.assertRaises(redis.ConnectionError):
                await parser.read_numbered_reply()
            await feeding

    async def feed_chunks(self, stream: asyncio.StreamReader, data: bytes, chunk_length: int) -> None:
        for start in range(0, len(data), chunk_length):
            stream.feed_data(data[start : start + chunk_length])
            await asyncio.sleep(0)
        stream.feed_eof()


class ClientTestCase(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)

    async def open_client(self, address: str | list[str] = ADDRESSES[0], **options: Any) -> roamkv.Client:
        """Retries, because a short timeout_seconds also limits connect, which can take longer on a busy machine."""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                with contextlib.suppress(roamkv.UnavailableError):
                    client = await roamkv.connect(address, **DEFAULT_OPTIONS | options)
                    self.addAsyncCleanup(client.close)
                    return client

    async def get_error(self, error_type: type[E], call: Awaitable[object]) -> E:
        with self.assertRaises(error_type) as caught:
            await call
        return caught.exception

    async def get_code(self, call: Awaitable[object]) -> str:
        error = await self.get_error(roamkv.CommandError, call)
        self.assertFalse(error.may_have_applied)
        return error.code

    async def detach_handle(self, session: roamkv.Session) -> None:
        async with redis.asyncio.Redis.from_url(f"redis://{session.address}") as raw:
            with contextlib.suppress(redis.ResponseError):
                await raw.execute_command("ROAM.RELEASE", session.key, session.token, "DETACH")  # type: ignore[no-untyped-call]


class ClientTest(ClientTestCase):
    async def test_values_are_binary_safe_and_integers_exact(self) -> None:
        record = (await self.open_client()).get_record("välues")
        await record.call("hset", BINARY, bytearray(BINARY))
        self.assertEqual(await record.call("hgetall"), [BINARY, BINARY])
        self.assertIsNone(await record.call("HGET", "missing"))
        self.assertEqual(await record.call("HINCRBY", "large", 2**63 - 1), 2**63 - 1)

    async def test_bad_input_is_refused(self) -> None:
        record = (await self.open_client()).get_record("input")
        await self.get_error(TypeError, record.call("SET", True))
        await self.get_error(ValueError, roamkv.connect("host"))
        await self.get_error(ValueError, roamkv.connect(ADDRESSES, lease_seconds=0.005))
        self.assertRaisesRegex(ValueError, "absent.pem", roamkv.TlsOptions, ca_file="absent.pem")
        for name in ("WATCH", "QUIT", "ROAM.ACQUIRE", "LPUSH"):
            self.assertEqual(await self.get_code(record.call(name)), "ERR")
        await record.call("SET", "text")
        self.assertEqual(await self.get_code(record.call("HGET", "field")), "WRONGTYPE")
        error = await self.get_error(roamkv.TransactionError, record.run_transaction([("INCR",), ("APPEND", "s")]))
        self.assertEqual((error.may_have_applied, error.replies[1]), (True, 5))

    async def test_oversized_command_disturbs_no_session(self) -> None:
        client = await self.open_client(lease_seconds=WAIT_TIMEOUT_SECONDS)
        session = await client.acquire("oversized")
        token = session.token
        await self.get_error(roamkv.CommandError, session.call("SET", bytes(5 << 20)))
        await self.get_error(roamkv.CommandError, session.call("HDEL", *[""] * 70_000))
        for call in (
            client.acquire("k" * (5 << 20)),
            client.acquire("oversized will", will=bytes(5 << 20)),
            client.acquire("oversized commands", commands=[("SET", bytes(5 << 20))]),
            client.get_record("k" * (5 << 20)).call("GET"),
        ):
            await self.get_error(roamkv.CommandError, call)
        self.assertEqual((await session.call("INCR"), session.token), (1, token))

    async def test_takeover_ends_earlier_session(self) -> None:
        first, second = await self.open_client(), await self.open_client(ADDRESSES[1])
        lost: list[roamkv.Session] = []
        sessions = [
            await client.acquire("takeover", commands=[("HINCRBY", "connects", 1)], on_lost=lost.append)
            for client in (first, second, first, first)
        ]
        self.assertEqual([session.initial_replies for session in sessions], [[1], [2], [3], [4]])
        await wait_until(lambda: len(lost) == 3)
        self.assertEqual(sorted(lost, key=lambda session: session.token), sessions[:3])
        self.assertFalse((await self.get_error(roamkv.SessionEndedError, sessions[1].call("HLEN"))).may_have_applied)
        self.assertEqual(await self.get_code(sessions[3].call("ROAM.REQUIRELOCK", "lock", "1" * 32)), "FENCED")
        self.assertEqual(await sessions[3].call("HINCRBY", "connects", 1), 5)

    async def test_lower_generation_takes_no_session(self) -> None:
        client = await self.open_client()
        session = await client.acquire("generation", generation=2**64 - 1)
        await self.get_error(roamkv.StaleGenerationError, client.acquire("generation", generation=2**64 - 2))
        await self.get_error(roamkv.StaleGenerationError, (await self.open_client(ADDRESSES[1])).acquire("generation"))
        self.assertEqual(await session.call("INCR"), 1)

    async def test_lost_replies_neither_repeat_nor_reorder_writes(self) -> None:
        session = await (await self.open_client()).acquire("lossy:writes", commands=[("HINCRBY", "count", 1)])
        self.assertEqual(await asyncio.gather(*(session.call("HINCRBY", "count", 1) for _ in range(3))), [2, 3, 4])
        self.assertEqual(await session.run_transaction([("HINCRBY", "count", 1), ("HLEN",)]), [5, 1])
        await session.release()
        await self.get_error(roamkv.SessionEndedError, session.call("HLEN"))

    async def test_write_whose_reply_is_lost_in_takeover_has_true_outcome(self) -> None:
        client = await self.open_client()
        self.assertEqual(await (await client.acquire("takeover-after-write:1")).call("INCR"), 1)
        session = await client.acquire("takeover-before-write:1")
        self.assertFalse((await self.get_error(roamkv.SessionEndedError, session.call("INCR"))).may_have_applied)
        self.assertIsNone(await client.get_record(session.key).call("GET"))

    async def test_timeout_says_whether_write_may_have_been_applied(self) -> None:
        get_record = (await self.open_client(timeout_seconds=1)).get_record
        self.assertFalse((await self.get_error(roamkv.UnavailableError, get_record("refused:1").call("INCR"))).may_have_applied)
        self.assertTrue((await self.get_error(roamkv.OutcomeUnknownError, get_record("unknown:1").call("INCR"))).may_have_applied)
        read = get_record("unknown:2").run_transaction([("GET",)])
        self.assertFalse((await self.get_error(roamkv.UnavailableError, read)).may_have_applied)

    async def test_blocked_keys_delay_no_other_key(self) -> None:
        client = await self.open_client()
        # Each number exceeds what a node runs for one connection.
        writes, reads = (
            asyncio.gather(*(client.get_record(f"withheld:{name}{n}").call(name) for n in range(count)), return_exceptions=True)
            for name, count in (("INCR", 1500), ("GET", 100))
        )
        session = await client.acquire("unblocked")
        self.assertEqual(await session.call("INCR"), 1)
        self.assertEqual(await session.call("GET"), b"1")
        await client.close()
        self.assertIsInstance((await writes)[0], roamkv.OutcomeUnknownError)
        self.assertEqual({type(error) for error in await reads}, {roamkv.UnavailableError})

    async def test_cancelled_calls_leave_key_usable(self) -> None:
        client = await self.open_client()
        record = client.get_record("cancelled")
        calls = [asyncio.ensure_future(call) for call in (client.acquire(record.key), record.call("GET"), record.call("GET"))]
        await asyncio.sleep(0)
        for call in calls[:2]:
            call.cancel()
        self.assertIsNone(await calls[2])
        await record.call("SET", "value")
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while (location := await record.call("ROAM.LOCATE"))[location.index(b"holder") + 1] is not None:
                await asyncio.sleep(0.01)

    async def test_acquire_and_release_keep_their_order_among_calls(self) -> None:
        client = await self.open_client()
        record = client.get_record("order")
        session, _ = await asyncio.gather(client.acquire(record.key, commands=[("SET", "first")]), record.call("SET", "second"))
        self.assertEqual(await record.call("GET"), b"second")
        _, location = await asyncio.gather(session.release(), record.call("ROAM.LOCATE"))
        self.assertIsNone(location[location.index(b"holder") + 1])

    async def test_acquire_that_is_cancelled_before_its_turn_is_not_sent(self) -> None:
        client = await self.open_client()
        session = await client.acquire("cancelled-early")
        write, acquire = asyncio.create_task(session.call("INCR")), asyncio.create_task(client.acquire(session.key))
        await asyncio.sleep(0)
        acquire.cancel()
        self.assertEqual((await write, await session.call("INCR")), (1, 2))

    async def test_acquire_that_is_cancelled_in_progress_causes_will(self) -> None:
        client = await self.open_client()
        await client.acquire("cancelled-late", will="first")
        send_commands = Link.send_commands

        def send_and_cancel(link: Link, *arguments: Any) -> Any:
            acquire.cancel()
            return send_commands(link, *arguments)

        async with redis.asyncio.Redis.from_url(f"redis://{client.address}") as raw:
            execute_command: Any = raw.execute_command
            with mock.patch.object(Link, "send_commands", send_and_cancel):
                acquire = asyncio.create_task(client.acquire("cancelled-late", will="second", grace_seconds=0.1))
                [[key, token, kind, will]] = await execute_command("ROAM.EVENTS", 0)
            await execute_command("ROAM.ACK", key, token, kind)
        self.assertEqual((acquire.cancelled(), key, will), (True, b"cancelled-late", b"second"))

    async def test_delayed_attempt_with_own_generation_does_not_fence_its_retry(self) -> None:
        client, sent = await self.open_client(), list[Any]()
        send_commands = Link.send_commands

        def lose_first_attempt(link: Link, commands: Any, *arguments: Any) -> Any:
            sent.append(commands)
            if len(sent) > 1:
                return send_commands(link, commands, *arguments)
            reply = asyncio.get_running_loop().create_future()
            reply.get_loop().call_later(1, reply.set_exception, roamkv.OutcomeUnknownError("no reply"))
            return reply

        with mock.patch.object(Link, "send_commands", lose_first_attempt):
            session = await client.acquire("delayed-attempt", generation=1)
        link = client._core.router.current
        assert link is not None
        await self.get_error(roamkv.UnavailableError, link.send_separately(sent[0]))
        self.assertEqual(await session.call("INCR"), 1)

    async def test_session_continues_after_its_handle_has_ended(self) -> None:
        session = await (await self.open_client()).acquire("lossy:detach")
        token = session.token
        await self.detach_handle(session)
        await wait_until(lambda: session.token > token)
        self.assertEqual(await session.call("INCR"), 1)

    async def test_session_continues_after_move_that_ended_eagerly(self) -> None:
        def finish_eagerly(coroutine: Coroutine[Any, Any, None]) -> asyncio.Future[None]:
            """Does what asyncio.eager_task_factory of Python 3.12 does with a coroutine that never waits."""
            self.assertRaises(StopIteration, coroutine.send, None)
            finished = asyncio.get_running_loop().create_future()
            finished.set_result(None)
            return finished

        client = await self.open_client()
        session = await client.acquire("eager")
        token = session.token
        with mock.patch.object(client._core.tasks, "start_task", finish_eagerly):
            client._core.sessions[b"eager"].move_to_current_link()
        await self.detach_handle(session)
        await wait_until(lambda: session.token > token)

    async def test_callers_that_wait_for_lease_continue_in_one_turn(self) -> None:
        link, turn_count = await (await self.open_client())._core.router.get_link(0), 0

        async def get_turn_of_lease() -> int:
            await link.get_lease()
            return turn_count

        turns = asyncio.gather(*(get_turn_of_lease() for _ in range(100)))
        while not turns.done():
            turn_count += 1
            await asyncio.sleep(0)
        self.assertLessEqual(len(set(turns.result())), 2)

    async def test_on_change_is_repeated_after_it_has_awaited_cancelled_future(self) -> None:
        errors: list[Exception] = []
        changes: list[roamkv.Session] = []
        cancelled = asyncio.get_running_loop().create_future()
        cancelled.cancel()

        def record_change(changed: roamkv.Session) -> object:
            changes.append(changed)
            return None if errors else cancelled

        await (await self.open_client(on_error=errors.append)).acquire("cancelled future", on_change=record_change)
        await wait_until(lambda: len(changes) == 2)
        self.assertEqual(len(errors), 1)

    async def test_on_change_follows_writes_by_key_also_after_it_has_failed(self) -> None:
        errors: list[Exception] = []
        received: list[roamkv.QueueEntry] = []

        async def read_changes(changed: roamkv.Session) -> None:
            if not errors:
                raise RuntimeError("callback")
            received.extend((await changed.read_queue(received[-1].cursor if received else "0")).entries)

        record = (await self.open_client(ADDRESSES[1])).get_record("queue")
        await record.enqueue("first")
        session = await (await self.open_client(on_error=errors.append)).acquire("queue", on_change=read_changes)
        await wait_until(lambda: len(received) == 1)
        self.assertEqual(await record.enqueue(BINARY), 2)
        await wait_until(lambda: len(received) == 2)
        self.assertEqual(([*map(str, errors)], [entry.value for entry in received]), (["callback"], [b"first", BINARY]))
        self.assertEqual(await self.get_code(record.enqueue("third", max_length=2)), "QUEUEFULL")
        self.assertEqual(await session.trim_queue(received[1].cursor), 2)
        self.assertEqual(await session.read_queue(received[0].cursor), ([], 1))

    async def test_events_report_sessions_that_were_not_released(self) -> None:
        client, closing = await self.open_client(), await self.open_client(ADDRESSES[1], lease_seconds=2)
        events: dict[str, roamkv.RecordEvent] = {}
        handling = asyncio.create_task(client.handle_events(lambda event: events.setdefault(event.key, event)))
        await (await client.acquire("released", will="no")).release()
        abandoned = await client.acquire("abandoned", will=BINARY)
        await abandoned.abandon()
        await closing.acquire("closed", will="", grace_seconds=2)
        await closing.close()
        await client.acquire("expired", reports_expiry=True, commands=[("SET", "value", "PX", 100)])
        await wait_until(lambda: len(events) >= 3)
        await client.close()
        await handling
        self.assertEqual(sorted(events), ["abandoned", "closed", "expired"])
        self.assertEqual(events["abandoned"], ("abandoned", abandoned.token, "lost", BINARY))
        self.assertEqual(events["expired"].kind, "expired")

    async def test_session_stays_on_isolated_node_without_alternative(self) -> None:
        client = await self.open_client(os.environ["ROAMKV_ISOLATING_ADDRESS"])
        session = await client.acquire("beside isolation")
        token = session.token
        await client.get_record("isolate").call("GET")
        await asyncio.sleep(1.5)  # three heartbeats
        self.assertEqual((await session.call("INCR"), session.token), (1, token))
        await (await client.acquire("during isolation")).release()

    async def test_standby_is_avoided(self) -> None:
        client = await self.open_client([os.environ["ROAMKV_STANDBY_ADDRESS"], ADDRESSES[0]])
        self.assertEqual((client.address, await client.get_record("beside standby").call("INCR")), (ADDRESSES[0], 1))

    async def test_revocation_ends_session(self) -> None:
        errors: list[Exception] = []
        client = await self.open_client(
            os.environ["ROAMKV_USERS_ADDRESS"], username="gateway", password="gateway-password", on_error=errors.append
        )
        lost: list[roamkv.Session] = []
        session = await client.acquire("revoked:1", grace_seconds=1, on_lost=lost.append)
        users_file = Path(os.environ["ROAMKV_USERS_FILE"])
        users_file.write_text(users_file.read_text().replace("revoked:", "other:"))
        await wait_until(lambda: lost == [session])
        self.assertIn("NOPERM", str(errors[0]))

    async def test_passwords_tls_and_unix_sockets_work(self) -> None:
        tls_address, socket_path = os.environ["ROAMKV_TLS_ADDRESS"], os.environ["ROAMKV_SOCKET"]
        tls = roamkv.TlsOptions(ca_file=os.environ["ROAMKV_CA_FILE"])
        client = await self.open_client(tls_address, tls=tls, username="default", password="secret")
        await (await client.acquire("secured")).call("SET", "value")
        reader = await self.open_client(socket_path, tls=tls, password="reader")
        self.assertEqual(await reader.get_record("secured").call("GET"), b"value")
        self.assertEqual(await self.get_code(reader.get_record("secured").call("DEL")), "NOPERM")
        self.assertEqual(await self.get_code(reader.acquire("secured")), "NOPERM")
        self.assertEqual(await self.get_code(roamkv.connect(socket_path, password="wrong")), "WRONGPASS")
        self.assertEqual(await self.get_code(roamkv.connect(socket_path)), "NOAUTH")
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            message = ""
            while "certificate" not in message:
                untrusting = roamkv.connect(tls_address, tls=roamkv.TlsOptions(), password="secret", timeout_seconds=1)
                message = str(await self.get_error(roamkv.UnavailableError, untrusting))
