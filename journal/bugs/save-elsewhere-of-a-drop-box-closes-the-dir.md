# A save elsewhere of a drop box closes the new `DIR`

- **Found by** a tester of the layers' last fixes.
- **How it shows.** An earlier job removed a directory that its user can't list. A later job's layer is saved with `--to`, and every job is refused that new directory.
- **Cause.** A layer has [the removed names](removed-drop-box-closes-the-dir.md) only of its own job's removals.
- **Test.** `e2e/bugs/layers/save-elsewhere-of-a-drop-box-closes-the-dir.sh`.

Open, and no fix was built. Each start would have to list all removed trees, or take the names from the manifest.
