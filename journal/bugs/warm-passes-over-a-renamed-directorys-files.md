# `warm` passes over a renamed directory's files

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-passes-over-a-renamed-directorys-files.sh`. It came with [an earlier fix](warm-passes-over-a-view-on-a-layers-directory.md).

A job renames a directory in its writable view, and mounts another view below it. `warm` of the new name fetches only the inner view, exits with 0, and leaves the directory's files cold. Without the inner view it refuses that name.

**Cause.** `findDir` takes a name that the snapshot lacks for a directory that the job made, which holds only the way to the inner view. A renamed one has the snapshot's files too.

Open.
