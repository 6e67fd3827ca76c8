# An old pin kept a closed folder open

Found by the tester of suspected bugs. Script: `e2e/bugs/pins/old-pin-keeps-a-closed-folder-open.sh`.

A user copied and shared a pin of c593eaaa, whose snapshot had no guard for its root-only folder. A second user then read the files.

**The cause.** A view had to pass only the guards of its own snapshot.

**The fix.** The leader keeps the guards above the head's top in the state, each grant of a pin has them, and a new view must pass those too. Refusing only `--like` and `--share` was rejected, since the pin itself would still admit its users.

**The test.** `TestADirectoryAboveTheSourceGuardsViews`.

**The cost.** Closing a directory above the tree also keeps out a running job's later workers. Its open views go on.
