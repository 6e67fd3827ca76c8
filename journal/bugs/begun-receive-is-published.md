# A receive that has begun is published

**Found by** a tester of the core. Script: `e2e/bugs/drivers/begun-receive-is-published.sh`.

The `directory` driver followed a target of `btrfs receive`. An incremental stream stalled after its first command, and the source published the subvolume that this had made.
Once the stream had ended, a running job got `EIO` for the changed file. So did a new job, after `farsnap snapshot --wait`.

**The promise.** A snapshot is offered only once it can't change, and a pin stays readable ([promises](../../docs/internals/promises.md)).

**Cause**, by reading. A receive begins with a writable snapshot of its parent, and `finishOf` in `internal/source/driver/directory/whole.go` takes such a one for whole.
It isn't adopted again when it turns read-only, since `candidates` passes over a settled match that it knows.

**Fix.** The kernel marks nothing on the subvolume until the stream ends, but a receive's parent is read-only and a live tree isn't. So a writable snapshot is whole only if its parent is writable.
Without root the parent can't be looked up, and the snapshot is refused if any match was received, or is its read-only parent. One that turns read-only after its adoption is adopted again.

**Tests.** `directory.TestAReceiveIsAdoptedOnlyOnceItHasEnded`, `TestAWritableSnapshotIsAdoptedAgainOnceItIsReadOnly`. The way without root has no test.

**Cost.** A writable snapshot of a read-only or deleted subvolume must be renamed, or made read-only. `status` says so. One whose parent was deleted used to be adopted, but it looks like a receive whose parent was pruned.
