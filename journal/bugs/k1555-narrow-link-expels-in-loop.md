# K1555: an owner on a narrow link completes nothing, and is expelled in a loop

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An embedded node with 100,000 handles writes 1,000 times a second over a link with an eighth of the bandwidth that this needs. At most 0.1% of the writes succeed, with the link full, and the node is expelled two or three times a minute. With a third of the bandwidth, 48% succeed. No handle is fenced.
- **Cause.** Not traced. By the code, the narrowest window of writes (`narrowLimit`) holds more than the link sends within the timeout. `recordExpulsion` delays the rejoin only of a node that is cut off, so a slow one returns at once, and its reclaims then take the link.
- **Proposed fix,** untried. Let a window narrow further while nothing completes, and back off after every repeated expulsion.
- **Test.** `TestSlowOwnerIsNotExpelledInLoop` is the expected failure. It shows the loop, five expulsions in a minute, and not the goodput.
