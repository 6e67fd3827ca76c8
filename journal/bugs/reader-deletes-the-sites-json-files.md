# A reader deletes the site's JSON files

**Found by** the tester of the operator's tools. A reader deleted `notes.json` in its `source.dir`, and replaced `inventory.json` with the taker's file of that name. farsnap had made neither.

**Cause.** `smallFiles` in `internal/source/team/mirror.go` had `*.json`, and `writeSmallFiles` removes each match that the taker lacks.

**Fix.** It lists the names. A reader ignores any other that a taker of an earlier release sends.

**Test.** `e2e/bugs/source-machines/reader-deletes-the-sites-json-files.sh` and `TestAReaderCopiesOnlyFarsnapsOwnFiles`.

**Cost.** A new state file must be added to the list. `TestAReaderCopiesEachDocumentedStateFile` checks that.
