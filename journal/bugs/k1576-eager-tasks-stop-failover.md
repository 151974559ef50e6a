# K1576: with eager tasks, the Python client stops continuing some sessions

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With `asyncio.eager_task_factory`, over half of 3,000 sessions that wrote during a failover do not return to their node. After a second crash they get wills, and `on_lost` never runs.
- **Cause.** `move_to_current_link` assigns `_move` after `start_task` returns. An eager move can end first, so `_move` keeps a finished task, and no later move starts.
- **Fix.** A finished move counts as none. It costs nothing.
- **Test.** `test_session_continues_after_move_that_ended_eagerly`. It imitates an eager task, since CI runs Python 3.11.
