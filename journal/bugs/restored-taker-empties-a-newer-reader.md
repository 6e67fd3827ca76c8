# A restored taker empties a newer reader

**Found by** the tester of the operator's tools, as a lead. Script: `e2e/bugs/machines/restored-taker-empties-a-newer-reader.sh`. It is open.

The taker, `source.catalog_copy` and the catalog nodes are restored from before a pin. A reader has kept its disk, and has the last copy of that pin's tree. The pin ends with `ESTALE`. No read is wrong.

**Cause.** Trees go only from the taker to the readers, and a reader drops those that the taker doesn't know. A handover to that reader, before the others start, keeps the pin.

**Not built.** The taker could refuse to resume while a reader has a higher number than its token. But that would also stop a source whose destination is intact, which recovers by itself today, and would miss a reader that starts later.
The whole fix is for a taker to borrow from its readers, as it does from destinations.
