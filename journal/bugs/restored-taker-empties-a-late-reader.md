# A restored taker emptied a late reader

Left by [the fix for a reader that is up](restored-taker-empties-a-newer-reader.md). Script: `e2e/bugs/source-machines/restored-taker-empties-a-late-reader.sh`.

The reader with the pin's last tree started only after the restored taker had answered the destination. The pin ended with `ESTALE`. No read was wrong.

**Cause.** The taker waits only 10 s for its readers, since a dead one mustn't stop a source that has merely rebooted.

**Fix.** The destination tells the two apart: its witnesses have seen a number that neither it nor the token has. The taker then refuses its word, and takes no snapshot, until each reader has called.
A reader's call names its newest snapshot. One that is ahead is sent no state, so it drops nothing, and the taker hands over to it.
A machine that the operator has handed over to neither waits nor yields, which is the way to go on.

**Rejected.** Serving new jobs meanwhile. The new snapshots' file ids would be given without the reader's, so its trees couldn't join that catalog.
The script asked for a job to start before the reader did. It now also accepts a `status` that names the wait for 20 s, and still fails without the fix.

**Test.** The script, and `TestARestoredTakerGoesOnWithoutItsReaderAtTheOperatorsWord`.

**Cost.** After such a restore, new jobs wait at least 10 s, and for each dead reader until the operator speaks.
