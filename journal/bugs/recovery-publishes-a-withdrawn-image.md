# A recovery publishes a withdrawn image

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/recovery-publishes-a-withdrawn-image.sh`.

A site withdrew squashfs image `2` by making `3` from the tree of `1`, and jobs got that. After a loss of `source.dir` the source published `2` again, and `status` had no problem.
It came with the fix of [recovery-passes-over-a-rotated-mount](recovery-passes-over-a-rotated-mount.md).

**The promise.** No job sees an older snapshot after a newer one ([promises](../../docs/internals/promises.md)).

**Cause**, by reading. `withoutRotatedIn` in `internal/source/driver/directory/candidates.go` takes an image with a lower number and a later mtime for one that a rotation brought in.
It does so even though the last adopted still has the name that it was adopted under.

**Fix.** That walk was taken out again, so [its bug](recovery-passes-over-a-rotated-mount.md) is open. The script is the test.
