# K1598: a mirror with a backlog stalls on a slow link

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** At 32 Mbit/s, it transferred 270 MB for a backlog of 48 MB, and finished nothing.
- **Cause.** Each request was cancelled after a quarter of `--timeout`, even while its reply arrived, and repeated at the same size. The node's fixed deadlines for a body and a reply would have done the same on a slower link.
- **Fix.** A request of any transfer, or of `changes`, outlasts its timeout while either body makes progress, and the node extends its deadlines likewise. A follower halves its pages while one takes over 30 s, since they are outdated after two minutes, and logs each outdated one.
- **Cost.** A node that pauses amid a transfer can delay the command's failure by a quarter of `--timeout`.
- **Test.** `TestBackupWaitsForPageOnSlowLink` and `TestPagesShrinkOnSlowLinkAndGrowAgain`.
