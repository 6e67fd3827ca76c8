# A failed `exec` told a name in a closed directory

**Found by** a tester of the read path's fixes. A read of a hard-linked program failed, and `run` gave its other name, from root's closed directory.

**Cause.** Where the reader has no descriptor for the file, the agent took the catalog's first name.

**Fix.** Such a file is named by its inode number. That was undone once, since loop devices were matched by the name, and [a job exited with 0](linked-sif-hides-a-failed-read.md).
Now [Linux names the device](mapped-image-hides-a-failed-read.md), and the file's name is only for people.

**Tests.** The script, and `TestAFailureTellsNoOtherNameOfAFile`.

**Cost.** A failed read of a hard-linked program or image gives no name.
