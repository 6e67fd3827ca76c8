# `warm` passes over a renamed directory's files

**Found by** the tester of the fixes to `warm`. Script: `e2e/bugs/reads/warm-passes-over-a-renamed-directorys-files.sh`. It came with [an earlier fix](warm-passes-over-a-view-on-a-layers-directory.md).

A job renames a directory in its writable view, and mounts another view below it. `warm` of the new name fetches only the inner view, exits with 0, and leaves the directory's files cold. Without the inner view it refuses that name.

**Cause.** `findDir` takes a name that the snapshot lacks for a directory that the job made, which holds only the way to the inner view. A renamed one has the snapshot's files too.

**Fix.** A path that ends in a made-up directory is refused, and so is a glob that begins in one or matches nothing else.

**Test.** The script, and `TestADirectoryThatOnlyTheJobHasIsRefused`.

**Cost.** A directory that the job did make is refused too. A glob that begins further up still passes through it to the inner view, and knows the renamed files only by their old names.
