# K75: the bulk lane gets no relay if only new connections fail

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** with new connections between two nodes dropped, a restarted third node was never filled, and the status named no broken link.
- **Cause:** the bulk lane has its own connection, but follows the path of the data lane, whose old connection works.
- **Fix:** if a dial of the bulk lane fails while the data connection stays open, bulk frames use that connection until a dial succeeds. The status warns of it.
- **Rejected:** a relay for the bulk lane alone. It needs new connections too, which the same firewall rule may drop.
- **Cost:** the frames of the first dial are lost, which takes 1.5 s, and copies then delay requests on that link.
- **Tests:** `TestBulkLaneUsesDataConnectionWhileDialsFail` and `TestBulkFallbackIsWarning`. They replace an expected failure that demanded a relay.
