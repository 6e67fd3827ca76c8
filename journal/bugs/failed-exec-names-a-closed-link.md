# A failed `exec` told a name in a closed directory

**Found by** a tester of the read path's fixes. A read of a hard-linked program failed, and `run` gave its other name, from root's closed directory.

**Cause.** Where the reader has no descriptor for the file, the agent took the catalog's first name.

**Fix.** Such a file goes by its inode number, unless it has only one name.

**Tests.** The script, and `TestAFailureTellsNoOtherNameOfAFile`.
