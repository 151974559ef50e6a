"""The failover procedure of docs/redis.md, with redis-py.

Usage: failover.py ADDRESS OTHER_ADDRESS. The fault suite runs it, and kills or
isolates the node at ADDRESS when it prints "kill".
"""

import itertools
import queue
import random
import sys
import threading
import time
import uuid

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

LEASE_MILLISECONDS = 15_000


def connect_client(address):
    return redis.Redis.from_url(f"redis://{address}", decode_responses=True, socket_timeout=10, retry=Retry(NoBackoff(), 0))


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

    def acquire_key(self, key, *condition):
        self.tokens[key] = self.call_node("ROAM.ACQUIRE", key, "LEASE", self.lease, "CHANGES", *condition)

    def connect_device(self, key):
        with self.lock:
            self.acquire_key(key)

    def increment_count(self, key):
        return self.call_node("ROAM.FENCED", self.tokens[key], "INCR", key)

    def continue_session(self, key):
        try:
            self.acquire_key(key, "IFTOKEN", self.tokens[key], "ATTEMPT", self.client_id, next(self.attempt_numbers))
            self.notices.put((key, "change"))
        except redis.ResponseError as error:
            if not str(error).startswith("FENCED"):
                raise
            del self.tokens[key]
            self.notices.put((key, "fenced"))

    def receive_notices(self):
        self.cursor, notices = self.call_node("ROAM.NOTICES", self.lease, self.cursor, 0)
        with self.lock:
            for key, token, reason in notices:
                if self.tokens.get(key) != token:
                    continue
                if reason == "change":
                    self.notices.put((key, reason))
                else:
                    self.continue_session(key)

    def fail_over(self):
        while True:
            try:
                self.open_lease(random.choice(list(self.addresses)))
                for key in list(self.tokens):
                    self.continue_session(key)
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
stayed, moved = [[f"{name}:{index}" for index in range(20)] for name in ("stayed", "moved")]
for key in stayed + moved:
    first.connect_device(key)
    assert first.increment_count(key) == 1

with first.lock:  # The devices reconnect before their former front end fails over.
    print("kill", flush=True)
    sys.stdin.readline()
    for key in moved:
        second.connect_device(key)

expected = {key: "change" for key in stayed} | {key: "fenced" for key in moved}
assert dict(first.notices.get() for _ in expected) == expected
assert all(first.increment_count(key) == 2 for key in stayed)
assert all(second.increment_count(key) == 2 for key in moved)
assert second.notices.empty()

second.call_node("INCR", stayed[0])
assert first.notices.get() == (stayed[0], "change")
print("passed", flush=True)
