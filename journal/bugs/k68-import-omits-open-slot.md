# K68. An import with the documented permissions omitted the keys of an open slot

State: fixed.

**Found by** a model, as a tester: after a stopped resharding, 500 of 1,000 keys were imported, with exit code 0.

**Cause.** The only check for an open slot was `CLUSTER NODES`, which the documented permissions lack, and its refusal was ignored.

**Fix.** Without that command, the import reads one absent key of each slot at its owner. A slot that is being moved answers with `ASK`. If those reads are refused too, the import fails and names the permission. Requiring `+cluster|nodes` would have been simpler, but would have broken every user who follows the manual.

**Cost.** 16,384 `EXISTS` at the start and the end of such an import.

**Test.** `TestImportFindsOpenSlotWithDocumentedPermissions`.
