# K35: a link with heavy packet loss gets no relay

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** in a model of TCP's retransmissions at 30% loss, the direct link stays in use, and is stalled for over 80% of the time.
- **Cause:** a link that answers late counts as a [queue](health.md#limits), which a relay must not hide (B5).
- **Tried:** no fix has been built. 174 such faults on real processes gave no wrong answer and no lasting outage.
- **Test:** `TestLinkWithHeavyLossIsRelayed`, an expected failure.
