# A `chmod` of a directory took another job's file

- **Found by** the tester of clients and connectors.
- **How it showed.** A job packed a directory into a file of that name, and another's `chmod -R` put an empty directory there.
- **Cause.** A directory's new mode counted as a new directory.
- **Fix.** It counts as a `chmod`, as for a file.
- **Test.** `TestOverlappingChanges` and `e2e/bugs/layers/chmod-of-a-directory-takes-anothers-file.sh`.
- **Cost.** None.
