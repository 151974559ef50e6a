# K501: the guards permitted a stop after which a working node resigned

State: fixed

- **Found by:** a model, as a tester of the fix of K377.
- **Symptom:** of six nodes, one had broken links to three. `safe-to-stop` permitted stopping one of its two relays, and it was expelled 2 s later.
- **Cause:** the guards asked only whether each broken link kept a relay. After the stop the node reached only a minority, so it resigned (M8).
- **Fix:** `safe-to-stop`, `roll` and `drain` apply M8's own function, `RequiresResignation`, to the members that stay.
- **Cost:** a roll waits until the network is repaired. A report does not say why a link is relayed, so the guards also count one that only loses packets, which M8 does not.
- **Test:** `TestStopLeavesNoMemberInMinority`.
