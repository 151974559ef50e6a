"""Usage: throughput.py MODE ADDRESS SESSION_COUNT WRITE_COUNT VALUE_BYTES. It prints the seconds and the CPU seconds of the writes.

Each session has one write in progress. MODE is "client", "bare", or "bare-with-id" for redis-py with request ids.
redis-py would need a connection for each concurrent call, so it sends pipelines, which is its fastest form.
A write is an HINCRBY if VALUE_BYTES is 0, and otherwise an HSET.
"""

import asyncio
import itertools
import sys
import time
import uuid

import redis.asyncio

import roamkv

PIPELINE_LENGTH = 250

mode, address, session_count, write_count, value_bytes = *sys.argv[1:3], *map(int, sys.argv[3:])
run_id, request_numbers = uuid.uuid4().hex, itertools.count()
keys = [f"{run_id}:{index}" for index in range(session_count)]
command_name, value = ("HSET", bytes(value_bytes)) if value_bytes else ("HINCRBY", 1)
expected_replies = [int(count == 1) if value_bytes else count for count in range(1, write_count // session_count + 1)]


async def measure_writers(writers):
    started_at, cpu_at_start = time.perf_counter(), time.process_time()
    await asyncio.gather(*writers)
    print(time.perf_counter() - started_at, time.process_time() - cpu_at_start)


async def run_client():
    async def repeat_writes(session):
        for expected in expected_replies:
            assert await session.call(command_name, "messages", value) == expected

    async with await roamkv.connect(address) as client:
        await measure_writers(map(repeat_writes, await asyncio.gather(*map(client.acquire, keys))))


async def run_bare():
    async def repeat_writes(batch):
        for expected in expected_replies:
            pipeline = bare.pipeline(transaction=False)
            for key, token in batch:
                prefix = () if mode == "bare" else ("ROAM.ONCE", f"once@{time.time_ns() // 1_000_000}:{run_id}.{next(request_numbers)}")
                pipeline.execute_command("ROAM.FENCED", token, *prefix, command_name, key, "messages", value)
            assert set(await pipeline.execute()) == {expected}

    async with redis.asyncio.Redis.from_url(f"redis://{address}") as bare:
        acquires = bare.pipeline(transaction=False)
        for key in keys:
            acquires.execute_command("ROAM.ACQUIRE", key)
        sessions = list(zip(keys, await acquires.execute()))
        await measure_writers(repeat_writes(sessions[start : start + PIPELINE_LENGTH]) for start in range(0, session_count, PIPELINE_LENGTH))


asyncio.run(run_client() if mode == "client" else run_bare())
