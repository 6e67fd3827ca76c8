# A restored taker outran a newer reader

**Found by** the tester of the source's fixes. Script: `e2e/bugs/source-machines/restored-taker-outruns-a-newer-reader.sh`.

The taker, `source.catalog_copy` and the catalog node are restored from before a pin. The reader has kept its disk, and starts just after the taker's 10 s. The catalog node starts two snapshots later.
The taker hands over to the reader, and the pin ends with `ESTALE` all the same. That breaks PIN1 and `docs/machines.md`. No read is wrong.

**Cause.** In `internal/source/team`, only a destination's call (`spareReaders`) hands over or sets `Hindrance`. `Follow` sees that the reader is ahead, and just sends it no state. So the taker goes on adopting, and its copy of the catalog passes the reader's number.
The heir then logs "the catalog is lost or old; restoring its copy" (`restoreBackup`, `outdated`), and replaces the pin's last tree. By reading, snapshots that are taken before the reader starts do the same.

It is a gap in 89cbc82b. cbeea918 loses the pin for any late reader.

**Fix.** The taker's handover says that it yields, and its heir then keeps its own catalog. The script is the test.

**Cost.** What the restored taker adopted alone is not in its heir's catalog.
