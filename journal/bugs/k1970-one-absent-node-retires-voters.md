# K1970: one absent node of 16 moves all copies onto 9

State: fixed

- **Found by** a model, as a tester of the new default of at least 48 voters. No release had it.
- **Symptom.** In a cluster of 16, every node is a voter. Five minutes after one has died, six healthy nodes give up their copies, and each of the other nine goes from 48 of 256 partitions to 84 or 88. A lost zone does the same to a cluster of up to 21. No data is lost.
- **Cause.** `Settings.MinVoterCount` applied only while 16 nodes were candidates, so an outage switched the selection (R12) to one node in two.
- **Fix.** It also applies to a cluster that was created with 16 or more nodes.
- **Cost.** Such a cluster keeps every node a voter if it is shrunk on purpose. One that has grown past 16 still returns to one voter in two after five minutes below that size, because the map does not record its largest size.
- **Test.** `TestMinVoterCountOutlastsLongAbsences`.
