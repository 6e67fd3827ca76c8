# A rebooted taker yielded to a stale reader

**Found by** the tester of handovers and restores. Script: `e2e/bugs/source-machines/rebooted-taker-yields-to-a-stale-reader.sh`.

Every machine but a reader is restored or wiped, so replication goes on with lower numbers. That reader returns later, while the taker reboots, and the taker hands over to it.
New jobs then wait until the site's next snapshot is applied, and `status` says so. No older snapshot was shown.

**Cause.** `Member.yield`, from [an earlier fix](restored-taker-empties-a-newer-reader.md), compares only numbers. The reader's are higher, but of a history that was given up.

**Fix.** The reader's newest snapshot must also have been taken after the destinations' head.

**Test.** `TestATakerIsBehindOnlyAReaderWithALaterSnapshotThatItHasForgotten`.
