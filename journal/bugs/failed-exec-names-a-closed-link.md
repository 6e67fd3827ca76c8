# A failed `exec` told a name in a closed directory

**Found by** a tester of the read path's fixes. A read of a hard-linked program failed, and `run` gave its other name, from root's closed directory.

**Cause.** Where the reader has no descriptor for the file, the agent took the catalog's first name.

**What failed.** Naming such a file by its inode number. Loop devices are matched by that name too, so [a job exited with 0 after a failed read](linked-sif-hides-a-failed-read.md). It was undone, and the bug is open.

**Left to try.** The agent could match devices by the name without telling it.

**Test.** `e2e/bugs/reads/failed-exec-names-a-closed-link.sh`.
