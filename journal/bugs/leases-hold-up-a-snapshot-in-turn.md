# Leases hold up a snapshot in turn

**Found in** a reading of the btrfs driver. On a read-only mount, the wait for a `nodatacow` file's writers opens it. A write lease whose holder was silent cost 45 s, for one file after another.

**Fix.** The opens don't block, which still asks for each lease. Those files are waited for at the end, so all their times run out together.
One wait of 45 s remains: a read-only mount has no way to a file's lock but to open it.

**Test.** `TestLeasesOnAReadOnlyMountAreAskedForTogether`.
