# A written file went stale once the kernel had forgotten it

- **Found by** the tester of the fixes to writable layers.
- **How it showed.** Each lookup but the first gave `ESTALE`.
- **Cause.** With `xino`, overlayfs finds a copy's original by its handle, and FUSE's check of that nameless file fails.
- **Fix.** The overlay is mounted without `CAP_DAC_READ_SEARCH`, so it uses no handles.
- **A failed attempt.** Answering the lookup of "/", which such a check would send, changed nothing.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/forgotten-written-file-goes-stale.sh`.
- **Cost.** A changed file of the snapshot gets another inode number once the kernel has forgotten it.
