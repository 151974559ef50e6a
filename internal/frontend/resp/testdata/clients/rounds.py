"""The rounds of test/faulttest/client_libraries_test.go with redis-py. Usage: rounds.py ADDRESS PREFIX"""

import itertools
import sys
import time

import redis

host, port = sys.argv[1].rsplit(":", 1)
client = redis.Redis(host, int(port))


def run_round(key: str) -> None:
    pipeline = client.pipeline(transaction=False)
    pipeline.execute_command("ROAM.ACQUIRE", f"{key}:device")
    pipeline.incr(f"{key}:plain")
    pipeline.execute_command("ROAM.ONCE", f"once@{time.time_ns() // 1_000_000}:id", "INCR", f"{key}:once")
    try:
        pipeline.execute()
    finally:
        with client.pipeline() as transaction:
            transaction.watch(f"{key}:watched")
            transaction.multi()
            transaction.set(f"{key}:watched", 1).execute()


for index in itertools.count():
    try:
        run_round(f"{sys.argv[2]}:{index}")
        print("OK", flush=True)
    except redis.RedisError as error:
        print(repr(error), flush=True)
    time.sleep(0.01)
