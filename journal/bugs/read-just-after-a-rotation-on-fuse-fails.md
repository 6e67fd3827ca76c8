# A read just after a rotation on FUSE fails

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source/read-just-after-a-rotation-on-fuse-fails.sh`.

If copies rotate at a file server whose client caches names, a job's cold read in the next seconds gives `EIO`, though its copy is whole.

**Promise.** A hold follows a rotated snapshot (`docs/drivers.md`).

**Cause.** `reach` in `internal/source/driver/directory/presence.go` finds the top by its cached attributes. `openFile` then meets the next copy's file, and answers `ErrGone` without a fresh look at the top.

**Fix.** A file counts as gone only after a fresh look at its snapshot and its own path.

**Test.** `TestACachedNameHidesNoRotation`.
