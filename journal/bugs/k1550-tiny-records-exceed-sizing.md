# K1550: tiny records took up to nine times their size on disk

State: fixed

- **Found by** two models, as testers of 581ae35d.
- **Symptom.** 2.75 million counters took 4.6 times their live bytes at rest, and up to 8.9. v0.4.0 took 2.5 and 4.1.
- **Cause.** Their checkpoint is nearly as large as the data, the hot segments could reach 3.75 checkpoints, and no limit covered hot and cold segments and the checkpoint together.
- **Fix.** A log has a checkpoint only while that is at most a quarter of its live data. One that loses that condition rewrites its earlier segments, and then removes it, within format 4. With a checkpoint, the total has a limit of 2.25 times. Peaks are limited by the disk's free space (R27).
- **Rejected.** More frequent checkpoints. They would write twice the log's own bytes, for a restart that reads as much as without one.
- **Cost.** A restart replays the whole log of records under about 200 bytes, as in v0.4.0, and compaction rewrites the cold ones among them.
- **Measured.** The same counters take 2.5 times at rest, and up to 4.7 on a large disk and four busy cores.
- **Tests.** `TestTinyRecordsTakeAtMostThreeTimesTheirSize` and `TestCrashWhileCheckpointEndsKeepsState`.
