# K1763: the Node.js client ignores callbacks that are methods of a class

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With an instance of a class as the options of `acquire`, `onLost` never runs.
- **Cause.** The client copied only own properties.
- **Fix.** It reads each option by name, and binds the callbacks. So does `connect`. Python takes keywords.
- **Test.** "the options of an acquire can be an instance of a class" in clients/node/test.
