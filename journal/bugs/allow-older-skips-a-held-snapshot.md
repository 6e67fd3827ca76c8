# `--allow-older` succeeds and does nothing while the older snapshot is held

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/allow-older-skips-a-held-snapshot.sh`.

On btrfs with `follow`, the site deletes a bad snapshot, and the operator runs `snapshot --allow-older --wait`. A job pins the one before, so the command
reports the bad one as applied, exits 0, and new jobs still get it. `status` says nothing. The flag is new since d25255d.

**The promise.** TREE13, and "Never going back" in `docs/retention.md`.

**The cause.** btrfs's `adopt` answered "nothing new" if any hold had that transaction, and also for an older match while a newer hold existed. The second hid a refusal that the manual says `status` names.

**The fix.** Only the hold that was made last counts. An earlier snapshot is cloned again, under a name a nanosecond later, and `Held` lists holds in the order of their making.

**The test.** `btrfs.TestGoingBackToASnapshotThatIsStillHeld`.

**The cost.** A site that deletes its newest snapshot sees a problem in `status` until its next, as with the other drivers.
