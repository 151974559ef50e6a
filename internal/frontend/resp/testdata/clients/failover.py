"""The failover procedure of docs/redis.md, with redis-py.

Usage: failover.py ADDRESS OTHER_ADDRESS DEVICE_COUNT. The fault suite runs it, and
kills, drains or isolates the node at ADDRESS when it prints "kill".
"""

import concurrent.futures
import contextlib
import itertools
import queue
import random
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

LEASE_MILLISECONDS = 15_000
PIPELINE_LENGTH = 500
# An unavailable key stalls its pipeline for the node's timeout, so the next pipeline starts after at most this time.
# Each consecutive stall halves it, or 25,000 devices would take 12 s to send.
PIPELINE_INTERVAL_SECONDS = 0.25
MAX_PIPELINE_COUNT = 32
# A frozen node accepts connections but never replies, so the next address is probed after this time.
PROBE_INTERVAL_SECONDS = 0.25


def connect_client(address):
    return redis.Redis.from_url(f"redis://{address}", decode_responses=True, socket_timeout=10, retry=Retry(NoBackoff(), 0))


def find_responsive_address(addresses: set[str]) -> str:
    """Probe addresses in random order, and return the first whose node replies without an error."""
    responsive: queue.Queue[str] = queue.Queue()

    def probe_address(address: str) -> None:
        with contextlib.suppress(redis.RedisError), connect_client(address) as client:
            client.execute_command("ROAM.NODES")
            responsive.put(address)

    while True:
        for address in random.sample(list(addresses), len(addresses)):
            threading.Thread(target=probe_address, args=(address,), daemon=True).start()
            with contextlib.suppress(queue.Empty):
                return responsive.get(timeout=PROBE_INTERVAL_SECONDS)


class FrontEnd:
    def __init__(self, address):
        self.client_id, self.attempt_numbers = str(uuid.uuid4()), itertools.count(1)
        self.tokens, self.addresses = {}, {address}
        # notices gets (key, "change") to read a record, and (key, "fenced") to close a device's connection.
        self.notices = queue.Queue()
        self.lock = threading.Lock()
        self.open_lease(address)
        threading.Thread(target=self.run_notice_loop, daemon=True).start()

    def call_node(self, *arguments):
        return self.client.execute_command(*arguments)

    def open_lease(self, address):
        self.client = connect_client(address)
        self.lease, self.cursor = self.call_node("ROAM.LEASE", LEASE_MILLISECONDS), 0
        self.addresses |= {listed for _, _, listed in self.call_node("ROAM.NODES")}

    def run_pipeline(self, commands: list[tuple]) -> list[object]:
        pipeline = self.client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            return pipeline.execute(raise_on_error=False)
        except redis.RedisError as error:
            return [error] * len(commands)

    def run_pipelines(self, keys: list[str], build_command: Callable[[str], tuple]) -> Iterator[tuple[str, object]]:
        """Return each key with its reply, which may be an error."""
        futures, interval = [], PIPELINE_INTERVAL_SECONDS
        with concurrent.futures.ThreadPoolExecutor(MAX_PIPELINE_COUNT) as executor:
            for start in range(0, len(keys), PIPELINE_LENGTH):
                futures.append(executor.submit(self.run_pipeline, [build_command(key) for key in keys[start:start + PIPELINE_LENGTH]]))
                is_stalled = bool(concurrent.futures.wait(futures[-1:], timeout=interval).not_done)
                interval = interval / 2 if is_stalled else PIPELINE_INTERVAL_SECONDS
        return zip(keys, itertools.chain.from_iterable(future.result() for future in futures))

    def build_acquire(self, key: str) -> tuple:
        return "ROAM.ACQUIRE", key, "LEASE", self.lease, "CHANGES"

    def build_continuation(self, key: str) -> tuple:
        return *self.build_acquire(key), "IFTOKEN", self.tokens[key], "ATTEMPT", self.client_id, next(self.attempt_numbers)

    def connect_device(self, key):
        with self.lock:
            self.tokens[key] = self.call_node(*self.build_acquire(key))

    def increment_counts(self, keys: list[str]) -> set[object]:
        return {count for _, count in self.run_pipelines(keys, lambda key: ("ROAM.FENCED", self.tokens[key], "INCR", key))}

    def continue_sessions(self, keys: list[str]) -> None:
        """Try all keys, and only then raise an error other than FENCED."""
        error = None
        for key, reply in self.run_pipelines(keys, self.build_continuation):
            if isinstance(reply, Exception) and not str(reply).startswith("FENCED"):
                error = reply
                continue
            # A continued key moves to the end, so that another failover starts with the oldest grace periods.
            del self.tokens[key]
            if isinstance(reply, Exception):
                self.notices.put((key, "fenced"))
            else:
                self.tokens[key] = reply
                self.notices.put((key, "change"))
        if error:
            raise error

    def receive_notices(self):
        self.cursor, notices = self.call_node("ROAM.NOTICES", self.lease, self.cursor, 0)
        with self.lock:
            ended_keys = []
            for key, token, reason in notices:
                if self.tokens.get(key) != token:
                    continue
                if reason == "change":
                    self.notices.put((key, reason))
                else:
                    ended_keys.append(key)
            self.continue_sessions(ended_keys)

    def fail_over(self):
        while True:
            try:
                self.open_lease(find_responsive_address(self.addresses))
                self.continue_sessions(list(self.tokens))
                return
            except redis.RedisError:
                time.sleep(0.05)

    def run_notice_loop(self):
        while True:
            try:
                self.receive_notices()
            except redis.RedisError:
                with self.lock:
                    self.fail_over()


first, second = FrontEnd(sys.argv[1]), FrontEnd(sys.argv[2])
stayed, moved = [f"stayed:{index}" for index in range(int(sys.argv[3]))], [f"moved:{index}" for index in range(20)]
first.tokens.update(first.run_pipelines(stayed + moved, first.build_acquire))
assert first.increment_counts(stayed + moved) == {1}

with first.lock:  # The devices reconnect before their former front end fails over.
    print("kill", flush=True)
    sys.stdin.readline()
    for key in moved:
        second.connect_device(key)

expected = {key: "change" for key in stayed} | {key: "fenced" for key in moved}
received = [first.notices.get()]
with first.lock:  # The failover has finished. Each of its attempts has reported the devices that it continued.
    received += [first.notices.get() for _ in range(first.notices.qsize())]
assert set(received) == set(expected.items())
assert first.increment_counts(stayed) == {2}
assert second.increment_counts(moved) == {2}
assert second.notices.empty()

second.call_node("INCR", stayed[0])
assert first.notices.get() == (stayed[0], "change")
print("passed", flush=True)
