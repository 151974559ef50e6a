# K1589: huge pages make an application's sparse memory resident

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An application reads a bitmap of 1 GiB with one bit set in each MiB, and opens an idle node. Within 25 s, all of it is resident. The manual states at most 3% more.
- **Cause.** `countPresentPages` takes bit 63 of `pagemap` for residence. A read of untouched memory maps the shared zero page, which sets that bit, and `MADV_COLLAPSE` then allocates all 2 MiB.
- **Fix.** A page counts only if it is also exclusively mapped (bit 56), which the zero page is not. That costs nothing.
- **Test.** `TestMemoryThatWasOnlyReadIsNotPresent`.
