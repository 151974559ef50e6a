# K1572: a Python failover continues one session in each turn of the event loop

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** 10,000 sessions write every 2 s, other work takes 5 ms in each turn, and the node freezes. About 150 sessions continue each second, so the grace period ends 3,700 to 4,000.
- **Cause.** `Link.get_lease` queues every call that waited for the link at an `asyncio.Lock`, which admits one in each turn.
- **Fix.** The callers wait for an event, which wakes them all in one turn. It costs nothing.
- **Test.** `test_callers_that_wait_for_lease_continue_in_one_turn`, in which 100 callers took 100 turns.
