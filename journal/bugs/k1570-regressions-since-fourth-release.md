# K1570: several figures are worse than in v0.4.0

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** A pipeline of 8, half of it `GET`, fell from 15,000 to 8,500 operations per CPU-second, and one sequential writer from 1,980 to 1,510 a second. Records of 100 KiB need 7.5 to 8.2 cores instead of 6.1, and a node with 25,000 records 253 MB instead of 174. See the [figures](../measurements/fifth-release-figures.md), and [those of a slow voter](../design/substitutes.md).
- **Cause.** A write now awaits the third sync, and a node has several shards.
- **The sequential writer** pays for the third copy. In v0.4.0 one of three nodes used a tenth of the CPU of the others, and now all three sync each write. The syncs and the runtime's wake-ups around them are three quarters of the profile.
- **The large records** mostly do too. Three nodes at that load for each took 1.4 and 1.7 ms an operation in v0.4.0, and 2.0 and 1.9 ms now, on busy cores. Copies, checksums and encryption of the values are under a tenth.
  Of the increase, syncs, compaction and the runtime's monitor thread, which blocking calls wake, have over half, and the shards' ticks a seventh.
- **The pipeline** also awaited its reads' round before it started its writes, which is [fixed](../design/mixed-pipelines.md). On three busy cores, a command took 63 µs in v0.4.0, 91 before the fix and 75 after it. Pipelines of `SET` alone lose as much or more to the third sync.
- **The memory** is mostly the peak of the benchmark's own load, which is now twice as fast. Six nodes with owner logs and `steady-24`'s load for each reproduce it: 166 MB against 230 over 45 s.
  - The live heap peaks at 101 to 114 MB in the load, against 66, and the collector's goal is twice that. Logs and write buffers grow with the rate. With 24 nodes on three cores, where both releases load slowly, and a sixth of the traffic, the figures are 166 and 171 MB.
  - A node now allocates half as much, so its next collections come 15 s apart, and the runtime returns memory slowly: 214 MB after 45 s.
  - The live heap then stays at 82 MB against 62. About 8 MB are frame buffers of the four shards, 4 MB their free lists, 3 MB their tables of partitions, and 2 to 5 MB chunks of held logs. The executable adds 5 MB, which nodes share.
  - **Tried, and not kept:** dropping those frame buffers after a burst. In three alternating runs the live heap fell by 4 to 10 MB, but the resident memory did not (220, 240 and 228 MB against 230, 231 and 221). Allocation rose by 5% to 9%, and operations per CPU-second fell by 3% to 8%.
- **Test.** None. It is a comparison of speed, which `scripts/bench-figures` and the workloads `steady-24` and `slow-voter-6` make.
