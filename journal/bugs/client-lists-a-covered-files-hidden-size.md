# The Go client listed a covered file's hidden size

The tester of the read path found it. `DirEntry.Info` gave it with no error.

**Cause.** Only lookups looked at the mark.

**Fix.** `Info` fails as `Stat` does.

**Test.** `TestACoveredFilesEntryHasNoInfo`.

**Cost.** Nothing.
