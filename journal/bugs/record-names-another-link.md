# `--record` named another link

The tester of everyday use found it. A job read `model.bin`, and the list had only its hard link `epoch-7.bin`.

**Cause.** A read names only an inode. The agent took the first name for it in the directory that was last listed.

**Fix.** A recorded view lists a file with several names without its attributes, so the kernel must look up each name that the job uses. The agent notes those, and lists each one whose file was read. The kernel doesn't tell an `open` from a `stat`.

**Test.** `TestARecordHasTheNamesThatItsJobUsed`.

**Cost.** One lookup and one write for each such name, under `--record` only.
