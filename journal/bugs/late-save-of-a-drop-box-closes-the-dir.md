# A late save of a drop box closed the `DIR`

- **Found by** the tester of the layers' last fixes.
- **How it showed.** A job removed a directory that its user can't list, and found `DIR` full. After `layers save`, every job was refused that `DIR`.
- **Cause.** [The removed names](removed-drop-box-closes-the-dir.md) came from the view, which a failed copy releases.
- **Fix.** The baseline keeps them.
- **Test.** `TestALateCopyKnowsTheRemovedNamesThatItsUserCannotList` and `e2e/bugs/layers/late-save-of-a-drop-box-closes-the-dir.sh`.
- **Cost.** An optional field in `baseline.json`.
