# K1530: an outage ended the sessions of a node that knew of its expulsion

State: fixed

- **Found by** a model, which paused a node for 1.5 s, and then most coordinators for longer than the grace period.
- **Symptom.** All 20 handles were fenced, and their wills published. Had the node stayed paused, they would have continued.
- **Cause.** The process ended its handles one grace period after it had learned of the expulsion, although the outage had restarted the period of their tokens.
- **Fix** (H17). That count starts again whenever the node has not heard from a leader, including after its own pause. The resume then decides.
- **Cost.** An expelled node that stays cut off keeps its handles until it returns, like one that has not learned of its expulsion. Their calls fail, and it reports its isolation.
- **Test.** `TestHandleOfExpelledNodeOutlastsOutage`.
