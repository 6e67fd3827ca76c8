# A hung walk stops the source unseen

**Found by** the tester of the source. Script: `e2e/bugs/source/hung-walk-stops-the-source-unseen.sh`.

One file of a new copy hung during its adoption. No later copy was adopted, no hold went, and `status` said that all was well.

**Cause.** A walk's calls had no deadline, and the walk keeps releases waiting.

**Fix.** Each call of a walk or a comparison goes through `stuck`, with a minute's patience. One that hangs ends that adoption, and `status` names the file. The match is tried again once the call has returned, and later ones are adopted meanwhile.
In a comparison the file counts as changed. `holds` no longer waits for a walk.

**Test.** `TestAFileThatHangsStopsOnlyItsOwnAdoption`.

**Cost.** A goroutine for each call. Publishing 10,000 directories of ten files took 5.3 s of CPU in place of 4.1 s, before the calls for a directory were cut from eight to five. A file that takes over a minute to recall starts the walk again. Releases still wait for a walk that is making progress.
