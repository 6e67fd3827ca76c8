# A power cut empties a copy's new files

**Found by** a tester of the drivers. Script: `e2e/bugs/drivers/power-cut-empties-a-copys-new-files.sh`.

It is what remains of [power-cut-empties-a-renamed-copy](power-cut-empties-a-renamed-copy.md), whose fixer foresaw it.

A plain copy with one new and one changed file was made on ext4 without the manual's `sync`, and renamed. The file system was shut down once the rename was on its disk, as by a power cut.
After its restart the source published the copy. A job read both files of 1 MiB as empty, and `status` had no problem.

**The promise.** The source publishes only what it knows to be whole ([failures](../../docs/failures.md#when-new-snapshots-wait)).

**Cause**, by reading. `checkNotCut` in `internal/source/driver/directory/whole.go` notices only a file that has the last copy's mtime and is shorter. Nothing says how long any other should be.

Open.
