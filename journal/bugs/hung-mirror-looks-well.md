# A mirror whose disk hung looked well

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/hung-mirror-looks-well.sh`.

It stayed ten snapshots behind, and `status` had no problem.

**The cause.** Only voters watched their disks. A transfer's first write, of its target, wasn't timed either.

**The fix.** Mirrors watch too, and that write is timed.

**The test.** The script, since it takes a frozen file system.

**The cost.** None.
