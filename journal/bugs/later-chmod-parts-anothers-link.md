# A later `chmod` parts another job's link

- **Found by** the second tester of the fixes to layers.
- **How it shows.** The next job has two files.
- **Cause.** A new link leaves no mark on the old name, so the job that ran `chmod` replaces that with its own copy.
- **Test.** `e2e/bugs/layers/later-chmod-parts-anothers-link.sh`.

Open, and no fix was tried.
