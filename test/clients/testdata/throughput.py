"""Usage: throughput.py MODE ADDRESS SESSION_COUNT WRITE_COUNT. It prints the seconds and the CPU seconds of the writes.

Each session has one write in progress. MODE is "client", "bare", or "bare-with-id" for redis-py with request ids.
redis-py would need a connection for each concurrent call, so it sends pipelines, which is its fastest form.
"""

import asyncio
import itertools
import sys
import time
import uuid

import redis.asyncio

import roamkv

PIPELINE_LENGTH = 250

mode, address, session_count, write_count = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
run_id, request_numbers = uuid.uuid4().hex, itertools.count()
keys = [f"{run_id}:{index}" for index in range(session_count)]
counts = range(1, write_count // session_count + 1)


async def measure_writers(writers):
    started_at, cpu_at_start = time.perf_counter(), time.process_time()
    await asyncio.gather(*writers)
    print(time.perf_counter() - started_at, time.process_time() - cpu_at_start)


async def run_client():
    async def write_counts(session):
        for count in counts:
            assert await session.call("HINCRBY", "messages", 1) == count

    async with await roamkv.connect(address) as client:
        await measure_writers(map(write_counts, await asyncio.gather(*map(client.acquire, keys))))


async def run_bare():
    async def write_counts(batch):
        for count in counts:
            pipeline = bare.pipeline(transaction=False)
            for key, token in batch:
                prefix = () if mode == "bare" else ("ROAM.ONCE", f"once@{time.time_ns() // 1_000_000}:{run_id}.{next(request_numbers)}")
                pipeline.execute_command("ROAM.FENCED", token, *prefix, "HINCRBY", key, "messages", 1)
            assert set(await pipeline.execute()) == {count}

    async with redis.asyncio.Redis.from_url(f"redis://{address}") as bare:
        acquires = bare.pipeline(transaction=False)
        for key in keys:
            acquires.execute_command("ROAM.ACQUIRE", key)
        sessions = list(zip(keys, await acquires.execute()))
        await measure_writers(write_counts(sessions[start : start + PIPELINE_LENGTH]) for start in range(0, session_count, PIPELINE_LENGTH))


asyncio.run(run_client() if mode == "client" else run_bare())
