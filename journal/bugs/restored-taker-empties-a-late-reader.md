# A restored taker empties a late reader

Left by [the fix for a reader that is up](restored-taker-empties-a-newer-reader.md). Script: `e2e/bugs/machines/restored-taker-empties-a-late-reader.sh`. It is open.

The reader with the pin's last tree starts only after the restored taker has answered the destination. The pin ends with `ESTALE`. No read is wrong.

**Cause.** The taker waits only 10 s for its readers, since a dead one mustn't stop a source that has merely rebooted.

**Not tried.** The taker could keep such a pin in doubt until every machine has answered or been removed, and then borrow the tree, as it does from destinations.
