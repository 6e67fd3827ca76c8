# Root couldn't save a layer to a new directory

- **Found by** the tester of jobs that write.
- **How it showed.** The error blamed a container.
- **Cause.** The command made the directory as root.
- **Fix.** The copy makes it, as the layer's user.
- **Test.** `TestTheLifeOfALayer` and `e2e/bugs/layers/root-cant-save-a-layer-elsewhere.sh`.
- **Cost.** None.
