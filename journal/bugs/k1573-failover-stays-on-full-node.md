# K1573: a failover stays on a node that refuses the sessions

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Four nodes are at 58% of their memory limit, and one is killed. In both clients, a third of its connected devices get their wills, although two other nodes have room. `onLost` never runs.
- **Cause.** `Router` judges a node only by its heartbeats, and sends all sessions to one. The move of a session repeats its `TRYAGAIN` there for ever.
- **Proposed fix,** untried. After repeated refusals, open a link to another member.
- **Test.** `test_session_leaves_node_that_refuses_it` is the expected failure of the Python client. The Node.js client has none.
