# Two mounts at once stacked

**Found by** a tester of the clients. Two `mount` commands for one directory both succeeded, and one caller read the other's snapshot.

**Cause.** The directory was judged before the wait for a pin, and not again.

**Fix.** It is judged again, under a lock that is held until the mount is attached. The descriptor still leads beneath any new mount, so the second look goes by the kernel's table.
That is one more read of the table for each mount.

**Test.** `TestNothingCoversAView`, and `e2e/bugs/clients/two-mounts-at-once-stack.sh`.
