# A restored taker emptied a newer reader

**Found by** the tester of the operator's tools, as a lead. Script: `e2e/bugs/source-machines/restored-taker-empties-a-newer-reader.sh`.

The taker, `source.catalog_copy` and the catalog nodes are restored from before a pin. A reader has kept its disk, and has the last copy of that pin's tree. The pin ended with `ESTALE`.

**Cause.** Trees go only from the taker to the readers, and a reader drops those that the taker doesn't know.

**Fix.** The token records each number before it is given, so a reader with a higher one shows the restore. A taker whose `source.dir` may be a copy asks the readers at its start, and hands over to that one.
A refusal would have stopped a source whose destination is intact, which recovers by itself.

**Test.** `TestARestoredTakerYieldsToANewerReader`, and the script.

**Cost.** After a reboot or a restore, the taker starts up to 10 s later while a reader is down.

[A reader that starts later](restored-taker-empties-a-late-reader.md) took another fix.
