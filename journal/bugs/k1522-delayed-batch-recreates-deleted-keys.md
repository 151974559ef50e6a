# K1522: a delayed batch of `restore --prefix` or `import` recreates deleted keys

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** A first attempt arrived after the command had repeated it and exited, and after a client had deleted its keys. All existed again.
- **Cause.** Only overwrites had stamps.
- **Fix.** These writes have them too, also for a key that exists (Q5). A repeat that the stamp refuses reads the key instead, so that it still reports other contents.
- **Cost.** An existing key costs a write instead of a read, and each key has a stamp for under three minutes. Format 5 has no stamps, and runs these writes as before.
- **Test.** `TestLateBatchOfSelectedKeysRecreatesNoDeletedKey`.
