# `warm` in a writable job warmed other files

- **Found by** the tester of jobs that write.
- **How it showed.** A relative path was taken from the tree's top.
- **Cause.** The locator didn't know an overlay as a view.
- **Fix.** It does, for `warm`, `keep`, `estimate` and `evict`.
- **Test.** `TestALayerAnswersAsTheSourceWould` and `e2e/bugs/layers/warm-in-a-writable-job-warms-other-files.sh`.
- **Cost.** None.
