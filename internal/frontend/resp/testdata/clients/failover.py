"""Checks the failover of the Python session client.

Usage: failover.py ADDRESS OTHER_ADDRESS DEVICE_COUNT. The test that runs it kills, drains or
isolates the node at ADDRESS when it prints "kill", and then closes its standard input.
"""

import asyncio
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[5] / "clients/python/src"))

import roamkv

TIMEOUT_SECONDS = 120
MOVED_KEYS = [f"moved:{index}" for index in range(20)]


async def increment_counts(sessions):
    return set(await asyncio.gather(*(session.call("INCR") for session in sessions)))


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.05)


async def acquire_keys(client, keys, **options):
    return await asyncio.gather(*(client.acquire(key, **options) for key in keys))


async def check_failover(address, other_address, device_count):
    other_loop = asyncio.new_event_loop()
    threading.Thread(target=other_loop.run_forever, daemon=True).start()

    def run_on_other_front_end(coroutine):
        """Blocks the event loop of the first front end."""
        return asyncio.run_coroutine_threadsafe(coroutine, other_loop).result()

    first = await roamkv.connect(address, timeout_seconds=TIMEOUT_SECONDS)
    second = run_on_other_front_end(roamkv.connect(other_address, timeout_seconds=TIMEOUT_SECONDS))
    changed, lost = set(), []
    callbacks = {"on_change": changed.add, "on_lost": lambda session: lost.append(session.key)}
    stayed = await acquire_keys(first, [f"stayed:{index}" for index in range(int(device_count))], **callbacks)
    moved = await acquire_keys(first, MOVED_KEYS, **callbacks)
    assert await increment_counts(stayed + moved) == {1}
    await wait_until(lambda: changed >= {*stayed, *moved})
    changed.clear()

    # The devices reconnect before their former front end fails over.
    print("kill", flush=True)
    sys.stdin.readline()
    moved = run_on_other_front_end(acquire_keys(second, MOVED_KEYS, on_lost=callbacks["on_lost"]))

    def has_failed_over():
        assert set(lost) <= set(MOVED_KEYS)
        return len(lost) >= len(MOVED_KEYS) and all(session.address not in (None, address) for session in stayed)

    await wait_until(has_failed_over)
    await wait_until(lambda: changed == set(stayed))
    assert await increment_counts(stayed) == {2}
    assert run_on_other_front_end(increment_counts(moved)) == {2}
    assert sorted(lost) == sorted(MOVED_KEYS)

    changed.clear()
    run_on_other_front_end(second.get_record(stayed[0].key).call("INCR"))
    await wait_until(lambda: stayed[0] in changed)
    await first.close()
    run_on_other_front_end(second.close())
    print("passed", flush=True)


asyncio.run(check_failover(*sys.argv[1:]))
