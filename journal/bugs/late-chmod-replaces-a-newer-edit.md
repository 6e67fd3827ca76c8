# A late `chmod` replaced a newer edit

- **Found by** the tester of clients and connectors.
- **How it showed.** `layers save` put old contents over the user's edit in `DIR`.
- **Cause.** A file with only a new mode was copied whole unless the history knew of another write.
- **Fix.** If `DIR` has any other file at that path, it gets only the mode.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/late-chmod-replaces-a-newer-edit.sh`.
- **Cost.** None.
