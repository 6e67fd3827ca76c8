# A save elsewhere of a drop box closed the new `DIR`

- **Found by** a tester of the layers' last fixes.
- **How it showed.** An earlier job removed a directory that its user can't list. A later job's layer was saved with `--to`, and every job was refused that new directory.
- **Cause.** A layer had [the removed names](removed-drop-box-closes-the-dir.md) only of its own job's removals.
- **Fix.** If the copy in has needed such names, the layer's first baseline takes them from the view.
- **Test.** `TestACopyElsewhereKnowsTheUnlistedNamesThatAnEarlierJobRemoved` and `e2e/bugs/layers/save-elsewhere-of-a-drop-box-closes-the-dir.sh`.
- **Cost.** A start with such a `DIR` lists its removed trees once more.
