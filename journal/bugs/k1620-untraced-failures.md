# K1620: failures that were seen once and never traced

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** One node's acquires timed out for over 15 s after all faults had ended. A node that could not receive was expelled after 5.1 s (stated: 4), two lost disks took 3.4 s to serve (stated: 3), and two runs of the checker missed 90 s. Steady runs of nine nodes had a p99 of up to 1.6 s. `restore --until` was refused in 6 of 12 runs of the [independent check](../measurements/independent-check.md). [K20](k20-untraced-violations.md)'s 224 violations were closed without a proof. The [open leads](open-leads.md) have the details.
- **Cause.** Unknown. Most were on busy cores.
- **Test.** None. None of them has a known trigger.
