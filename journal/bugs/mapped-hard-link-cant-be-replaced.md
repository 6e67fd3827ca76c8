# A mapped hard link couldn't be replaced

- **Found by** the tester of the fixes to writable layers.
- **How it showed.** Without `DIR`, a rename over it gave `ETXTBSY`. That was never released.
- **Cause.** With `index=on`, overlayfs copied the old file up.
- **Fix.** The index is off again.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/mapped-hard-link-cant-be-replaced.sh`.
- **Cost.** Writes to hard-linked files are [refused](write-parts-hard-links.md) in every layer.
