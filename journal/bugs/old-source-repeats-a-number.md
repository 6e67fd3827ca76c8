# A restored source gave out a number that was taken

Found by a tester of restores. Script: `recovery/old-source-repeats-a-number.sh`.

On an old `source.dir` with the link down, `snapshot` printed 2 while the destination had 4, so `wait --snapshot 2` returned at once. Jumping ahead wouldn't help, since
the recovery throws such a snapshot away. The source still takes it, but `snapshot` fails after 30 s, without a number, while a destination that could be ahead has yet to call. That is so if
there are holds that the catalog doesn't know, and, since a `directory` source's holds can't show it, if its ledger is new or a copy. The ledger has its own inode and birth time for that.
At first any start counted, which failed `snapshot` after a plain restart in an outage. It has the boot and the mount too, since an image of the whole disk has the same inodes.
Before Linux 6.8 a new mount can get the old one's id.

Tests: `TestARestoredSourceGoesOnAloneAndReleasesNothingByMistake`, `TestAPlainRestartInAnOutageStillGivesNumbers`, `TestALedgerOnADiskThatWasMountedAgainMayBeOld`.
