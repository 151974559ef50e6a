# K427: a transfer through a load balancer failed during a roll

State: fixed

- **Found by:** a model that read the code, as a tester. Another showed it on real processes, as K387.
- **Symptom:** a new node's terms made the client send `creation_id`, which a node of 54dce99 refuses. No release has this regression of the fix of K300.
- **Fix:** that value and `absolute_times` are headers, which an old node ignores.
- **Limit:** the requests that an old node serves lack those two checks, as they do without a load balancer.
- **Test:** `TestTransfersSendOnlyParametersOfEarlierReleases`.
