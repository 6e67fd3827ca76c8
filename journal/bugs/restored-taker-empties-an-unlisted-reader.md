# A restored taker emptied an unlisted reader

**Found by** the tester of handovers and restores. Script: `e2e/bugs/source-machines/restored-taker-empties-an-unlisted-reader.sh`.

`source.catalog_copy` and the catalog nodes are restored from before a pin. The taker has a new disk, or (`JOINED=1`) a backup from before the reader joined.
The reader has the pin's last tree and starts first, but the pin ends with `ESTALE`. No read is wrong.

**Cause.** `Member.yield`, from [an earlier fix](restored-taker-empties-a-newer-reader.md), asks only the machines in the taker's own `machines.json`.

**Fix.** [That for a late reader](restored-taker-empties-a-late-reader.md) goes by the readers' own calls. The taker gives them 10 s, and if it knows of none, waits for the first (`LATE=1`).

**Test.** `TestATakerWithANewDiskYieldsToALateReader`.

**Left.** [A forgotten reader that is late, beside another](restored-taker-empties-a-forgotten-reader.md).
