# A hung second place stops btrfs snapshots

Found by the tester of the source. After a reboot, no snapshot came while it hung.

**Cause.** Only the `directory` driver could skip the look at a hung copy.

**Fix.** Every driver can.

**Test.** The script.
