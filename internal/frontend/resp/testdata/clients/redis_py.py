import sys
import unittest

import redis

check = unittest.TestCase()
first, second = (redis.Redis.from_url(f"redis://{address}") for address in sys.argv[1:])
key = "redis-py"

token = first.execute_command("ROAM.ACQUIRE", key)
check.assertEqual(first.execute_command("ROAM.FENCED", token, "HSET", key, "count", 1), 1)
second.execute_command("ROAM.ACQUIRE", key)
with check.assertRaisesRegex(redis.ResponseError, "^FENCED"):
    first.execute_command("ROAM.FENCED", token, "DEL", key)

check.assertEqual(second.pipeline(transaction=False).hincrby(key, "count").hincrby(key, "count").execute(), [2, 3])
check.assertEqual(first.pipeline().hincrby(key, "count").expire(key, 3600).execute(), [4, True])
with first.pipeline() as transaction, check.assertRaises(redis.WatchError):
    transaction.watch(key)
    second.hset(key, "resume", "abc")
    transaction.multi()
    transaction.delete(key).execute()

check.assertEqual(first.hgetall(key), {b"count": b"4", b"resume": b"abc"})
check.assertIsNone(first.get("missing"))
check.assertEqual(list(first.scan_iter(match=key)), [key.encode()])
check.assertEqual(first.info()["server_name"], "roamkv")
print("passed")
