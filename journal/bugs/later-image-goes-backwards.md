# A second, later image of the data's disk sent jobs backwards

**Found by** a tester of the drivers. The `directory` driver followed btrfs snapshots. The disk was put back from an old image, and jobs got a snapshot that was taken on it.
Then a later image was put back instead. Its newest snapshot was published again, so jobs saw versions 2, 3 and 2, and `status` said nothing. d25255d holds, and so does the `btrfs` driver with `follow`.

**Promise.** B2, TREE4, and retention.md: after a restore "the snapshots in the image count as older".

**Cause.** `internal/source/driver/directory/age.go:146-147` asks whether the file system has forked only if the transaction is lower than the last. A higher one alone decides, at `internal/source/driver/age.go:35`,
though the snapshot's newest ctime is earlier. `hasForked` in the `btrfs` driver doubts a higher one too.

**Test.** `e2e/bugs/drivers/later-image-goes-backwards.sh`.

**Fix.** If the last adopted snapshot is no longer there to show that the file system went through it, a higher transaction no longer excuses an earlier time. The `zfs` driver had the same mistake, and has the same fix.
`directory.TestALaterImageOfTheDiskIsOlderThanWhatFollowedTheFirst` and `zfs.TestAnImageOfThePoolIsPublishedOnlyOnPurpose` show it.

**Cost.** If the clock steps back and the last snapshot is deleted too, new ones may be refused until the clock has caught up.
