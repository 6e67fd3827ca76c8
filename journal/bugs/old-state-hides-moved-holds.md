# An old `source.dir` that stays in place hides the moved holds

What remained of [new-state-path-forgets-moved-holds](new-state-path-forgets-moved-holds.md), **found by** its fixer. Script: `e2e/bugs/operator/old-state-hides-moved-holds.sh`.

A btrfs subvolume is renamed, and the source gets a new, empty `source.dir` while the old one stays. Replication stopped until `takeover`, which would cost running jobs their holds. That is against SRC3 and HOLD1.

**Cause.** The old directory's record of the holds made them look like those of a second source that had stopped.

**Fix.** A mark with this deployment and this subvolume, under a path that no longer exists, is of a config with which no source can start. Its holds are taken back when their destination calls (`isAbandoned`, in `btrfs/find.go`).

**Cost.** Two sources may serve one subvolume under one CA. If one is stopped across a rename, and its destination calls the other, that one takes its holds and destinations. The first then refuses to start on the same directory. No hold is released.

**Test.** `btrfs.TestFindTakesOnlyTheHoldsOfAnEarlierRun`.
