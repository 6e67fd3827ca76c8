# A scratch directory that was left out hid kept files

- **Found by** the tester of jobs that write.
- **How it showed.** The job was told that it went without, but had it.
- **Cause.** Its place was judged twice: in the snapshot and in the overlay.
- **Fix.** The snapshot's verdict holds.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/left-out-scratch-hides-kept-files.sh`.
- **Cost.** None.
