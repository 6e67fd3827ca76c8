# A failed copy left files that the job then removed

- **Found by** the tester of the clients.
- **How it showed.** The next job got them.
- **Cause.** The baseline changed only on success.
- **Fix.** What is due is recorded before the copy.
- **Test.** `TestACopyUndoesWhatAFailedOneLeft` and `e2e/bugs/layers/failed-copy-keeps-a-removed-file.sh`.
- **Cost.** One more write of the baseline.
