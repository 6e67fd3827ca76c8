# An epilog saved an earlier run's layer

- **Found by** the tester of jobs that write.
- **How it showed.** A failed run's model replaced the good run's.
- **Cause.** The epilog ended any layer with its job's number.
- **Fix.** A layer's stage is recorded, and only `farsnap layers` copies an unsaved one.
- **Test.** `TestAnUnsavedLayerWaitsForItsUser` and `e2e/bugs/layers/epilog-saves-an-earlier-runs-layer.sh`.
- **Cost.** None.
