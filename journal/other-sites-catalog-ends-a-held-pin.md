# A second site's catalog costs the first its pins

**Found by** a tester of the pins. Of two destinations, one lost its catalog node together with `source.dir`. Its pin ended, and its view got `ESTALE`, though the snapshot was still held.
An evacuated pin ends too. Without the second site both read.

**Promise.** A live pin stays readable (PIN1). failures.md says that after the loss of `source.dir` and all catalog nodes the pinned snapshots are scanned again, and evacuated pins come back from the copy.

**Cause.** The source recovers from the other site, which has only its own head and pins. `unlistedLocked` (`source/relist.go:53`) lists only holds above the catalog's newest, which is now that head.
`restoreBackup` (`source/backup.go:125`) fills only an empty catalog. So every pin of the first site ends whose snapshot is older than that head, unless the second has it too.

d25255d does no better: it lists nothing again.

**Test.** `e2e/bugs/sites/other-sites-catalog-ends-a-held-pin.sh`, and with `EVACUATED=1`.

Open.
