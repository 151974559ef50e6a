# K1616: the manual contradicts itself or the code

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** The README's promises were narrowed to "a healthy cluster", and the one to recover from an overload was deleted. Two failures need any number of nodes, six or eight, by the page. A restart recovers "once most are back", but also needs 3 of 3 or 4 of 5 coordinators. Rolls cause "no error" ([K37](k37-timeouts-in-roll.md)). "Held" differs between the feed and scans. The role `write` may restore on one page, and not on another. An ephemeral node is said to need only `CredentialsDir` and `Join`, with which two hosts advertise the same address.
- **Cause.** The pages were edited separately, and some promises were reworded after failing runs.
- **Fix.** Only the bound of two nodes needs health again, and the promise to recover from an overload is back, with a link to its open bug. Those on rolls, small zones and staggered power cuts have such links too. The other passages now agree with the code.
- **Test.** None, since no test reads the meaning of the text.
