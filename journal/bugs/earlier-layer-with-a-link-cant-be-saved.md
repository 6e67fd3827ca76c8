# An earlier release's layer with a link couldn't be saved

- **Found by** the tester of the operator's tools.
- **How it showed.** `layers save` said that `DIR` had changed, though nobody had touched it.
- **Cause.** ca881442 gave a copied link no time, so the job's own passed for a newer one.
- **Fix.** Links are compared by their targets.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/upgrade/earlier-layer-with-a-link-cant-be-saved.sh`.
- **Cost.** None.
