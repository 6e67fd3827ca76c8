# An upgrade publishes an older image

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/upgrade-publishes-an-older-image.sh`.

Three squashfs images were mounted at `1`, `2` and `3`, and jobs had seen the third. After an upgrade from either release, the source published the second, and `status` had no problem.
It came with the fix of [recovery-passes-over-a-rotated-mount](recovery-passes-over-a-rotated-mount.md).

**The promise.** No job sees an older snapshot after a newer one ([promises](../../docs/internals/promises.md)).

**Cause**, by reading. `withoutRotatedIn` in `internal/source/driver/directory/candidates.go` compares each lower number with the state's `Last`. After an upgrade that has no `Modified`,
and an image's `Time` is that of its walk. So every older image seems newer, even one that the old state lists as seen.

**Fix.** That walk was taken out again, so [its bug](recovery-passes-over-a-rotated-mount.md) is open. The script is the test.
