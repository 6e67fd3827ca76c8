# `--allow-older` did nothing in the `directory` driver while a job pinned the older match

**Found by** a tester of the drivers, with random snapshots, deletions and restores. The site deleted a bad snapshot while a job still pinned the one before. `snapshot --allow-older --wait` succeeded and published nothing,
so new jobs kept the bad tree, whose cold files gave `EIO`. Plain copies do the same. d25255d has no such flag.

**Promise.** TREE13, and retention.md's "Never going back".

**Cause.** `internal/source/driver/directory/adopt.go:190` takes the match for unchanged if its hold is `previous()`. That passes over holds that are gone, so it gives the pinned one, and not the one last published.
`allow-older-skips-a-held-snapshot` is the same bug in the `btrfs` driver.

**Test.** `e2e/bugs/drivers/allow-older-skips-a-pinned-match.sh`.

**Fix.** When going back, a held match counts as unchanged only if it also has the age of the one last adopted. `directory.TestGoingBackToAMatchThatIsStillHeld` shows it.
