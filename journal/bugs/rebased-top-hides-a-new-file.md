# A rebased top hid a new file

- **Found by** a tester of the layers' last fixes.
- **How it showed.** After `--writable-rebase` the view's top had its old time, so `make` missed a new file there. It was never released.
- **Cause.** The top [gets the time of `DIR`](kept-top-gets-a-new-time.md).
- **Fix.** A rebase gives `DIR` a new time.
- **Test.** `e2e/bugs/layers/rebased-top-hides-a-new-file.sh`.
- **Cost.** None.
