# A later `chmod` parts another job's link

- **Found by** the second tester of the fixes to layers.
- **How it shows.** The next job has two files.
- **Cause.** A new link leaves no mark on the old name, so the job that ran `chmod` replaces that with its own copy.
- **Fix.** The history marks each name of a linked file. A copy that has got names since a job began is restyled or linked in place.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/later-chmod-parts-anothers-link.sh`.
- **Cost.** A second mark for each such name.
