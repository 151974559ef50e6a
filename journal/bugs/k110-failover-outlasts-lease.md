# K110: the documented failover never ended with many devices

**Found by** a model, as a tester.

**Symptom.** With 16,000 devices, the new lease expired during step 4. The front end started again, and 6,000 sessions expired.

**Cause.** Only `ROAM.NOTICES` renewed a lease, and step 4 sent one acquire at a time.

**Fix.** Each acquire renews its lease (N7). The manual and `failover.py` pipeline step 4, and a repeated failover starts with the devices that it has not continued yet.

**Cost.** A client that keeps acquiring keeps its lease without reading notices, until too many are unread.

**Tests.** `TestAcquiresRenewLease`, `TestPythonFrontEndFailsOverWithFullLoad` (25,000 devices).
