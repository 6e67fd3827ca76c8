# A script's new file undoes a later `chmod`

- **Found by** the second tester of the fixes to layers.
- **How it shows.** The script opens a directory, another node closes it, and the script adds a file. The copy is open.
- **Cause.** A `chmod` is dated by the ctime at the next survey, and the new file has moved that by then.
- **Fix.** The kernel tells the agent of the `chmod`, as in [the model](../order-of-changes.md). If the agent has missed that, the mode is narrowed and the job fails.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/scripts-new-file-undoes-a-later-chmod.sh`.
- **Cost.** None.
