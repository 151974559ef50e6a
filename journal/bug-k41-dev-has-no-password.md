# K41: `roamkv dev` has no passwords

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** any local user can read and write a `roamkv dev` cluster. The library's guide also said to copy `ca.key` to every server.
- **Cause:** `devcluster` passes `--no-password`, on which the README's first steps rely.
- **Tried:** the guide now keeps `ca.key` elsewhere. `roamkv dev` is unchanged, and the security guide now says so.
  A password would break the README's first steps, and every program that follows the released manual, which says that `dev` has none.
- **Test:** `TestDevClusterRequiresPassword`, an expected failure.
