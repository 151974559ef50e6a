# K801: a backup cannot be piped into an encryption

State: fixed

**Found** by a model that followed the manual as an operator.

**Symptom.** `roamkv backup -` wrote a plaintext file named `-`. A named pipe was refused, by `restore` too.

**Fix.** `backup` writes to standard output, a pipe or a device, and then prints its summary to standard error. `restore` reads the same.

A restore must verify the whole backup before its first write, and the id is at its end. So it copies such an input to a temporary file. A plain copy would undo the encryption, so the file has no name, and is encrypted with a random key that is never stored.
Restoring while reading was rejected: a truncated input would leave a selective restore half done.

**Cost.** Room for one copy in `TMPDIR`. `restore --check -` needs none.

**Tests.** `TestBackupPassesThroughStandardStreams`, `TestBackupPassesThroughNamedPipe`, `TestRestoreFromBlockedInputCanBeInterrupted`.
