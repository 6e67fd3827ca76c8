# `warm` passes over a view on a directory of a layer

**Found by** the tester of the fixes to reads. Script: `e2e/bugs/reads/warm-passes-over-a-view-on-a-layers-directory.sh`. It is what [an earlier fix](warm-follows-a-link-past-an-inner-view.md) left.

A job makes a directory in its writable view, and mounts another view there. `warm` of a directory above exits with 0, and leaves the inner view cold. Its plain path works.

**Cause.** `warm` walks the snapshot, which lacks that mount point.

**Not tried.** `viewTree` could make up entries for the missing directories.

Open.
