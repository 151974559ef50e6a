# K1570: several figures are worse than in v0.4.0

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** A pipeline of 8, half of it `GET`, fell from 15,000 to 8,500 operations per CPU-second, and one sequential writer from 1,980 to 1,510 a second. Records of 100 KiB need 7.5 to 8.2 cores instead of 6.1, and a node with 25,000 records 253 MB instead of 174. See the [figures](../measurements/fifth-release-figures.md), and [those of a slow voter](../design/substitutes.md).
- **Cause.** A write now awaits the third sync, and a node has several shards. The pipeline and the large records were not profiled.
- **Test.** None. It is a comparison of speed, which `scripts/bench-figures` and the workloads `steady-24` and `slow-voter-6` make.
