# A restored taker empties a forgotten reader

Left by [the fix for an unlisted reader](restored-taker-empties-an-unlisted-reader.md). Script: `e2e/bugs/source-machines/restored-taker-empties-a-forgotten-reader.sh`. It is open.

`source.catalog_copy` and the catalog nodes are restored from before a pin. The taker has a new disk, or a backup from before a reader joined. That reader alone has the pin's tree, and is down.
Another reader calls, so the taker goes on, and the pin ends with `ESTALE`. No read is wrong.

**Cause.** No source machine that is up knows that the reader exists, so this looks like a restore of all of them.

**Not built.** The taker could always wait for the operator. A site that has restored every machine would then no longer recover by itself. Starting the readers first keeps the pin.
