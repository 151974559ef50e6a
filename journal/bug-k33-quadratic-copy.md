# K33: copying a partition is quadratic in its keys

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** it shows from about 15,000 keys in a partition, in a simulation.
- **Cause:** a source keeps no cursor, so `listIndex` walks the whole partition for each page.
- **Tried:** no fix has been built. It needs an [ordered index](fixed-voters.md).
- **Test:** `TestCopyVisitsEachKeyConstantlyOften`, an expected failure.
