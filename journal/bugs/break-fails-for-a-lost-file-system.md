# `holds break` fails for a lost file system

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source/break-fails-for-a-lost-file-system.sh`.

The snapshots' disk was replaced. `status` advised `holds break`, which failed with the site's `release` command, and the hold stayed for ever.

**Cause.** That command could fail only for a snapshot that was proved gone.

**Fix.** The operator's word does as well, for one that is out of sight.

**Test.** `TestOnlyABreakLetsTheReleaseOfAnUnseenSnapshotFail`.
