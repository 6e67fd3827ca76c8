# `--allow-older` succeeds and does nothing while the older snapshot is held

Found by a tester of the fixes to the source and the catalog nodes. Script: `e2e/bugs/sites/allow-older-skips-a-held-snapshot.sh`.

On btrfs with `follow`, the site deletes a bad snapshot, and the operator runs `snapshot --allow-older --wait`. A job pins the one before, so the command
reports the bad one as applied, exits 0, and new jobs still get it. `status` says nothing. The flag is new since d25255d.

**The promise.** TREE13, and "Never going back" in `docs/retention.md`.

**The cause.** `adopt` (`internal/source/driver/btrfs/follow.go:31`) returns `ErrNothingNew` if any hold has that transaction, not only the published one. The
same line hides the refusal of an older match, which the manual says that `status` names.

Open.
