# A second site's catalog costs the first its pins

**Found by** a tester of the pins. Of two destinations, one lost its catalog node together with `source.dir`. Its pin ended, and its view got `ESTALE`, though the snapshot was still held.
An evacuated pin ends too. Without the second site both read.

**Promise.** A live pin stays readable (PIN1). failures.md says that after the loss of `source.dir` and all catalog nodes the pinned snapshots are scanned again, and evacuated pins come back from the copy.

**Cause.** The source recovers from the other site, which has only its own head and pins. `unlistedLocked` (`source/relist.go`) lists only holds above the catalog's newest, which is now that head.
`restoreBackup` (`source/backup.go`) fills only an empty catalog. So every pin of the first site ends whose snapshot is older than that head, unless the second has it too.

d25255d does no better: it lists nothing again.

**Fix.** The source [goes back](restore-of-both-ends-a-held-pin.md) for the hold, or takes the copy. The other site then lends its trees again, and that recovery keeps what was regained.

**Cost.** The other site's snapshots, and its cold reads, wait for the listing and the second recovery. Pins of both sites that alternate in age can take a recovery each, up to 16 for a hold.

**What failed.** At first the scan waited for a site to call, while the source answered none. The source also listed the other site's pinned holds again, which that site can lend.

**Tests.** `TestARecoveryFromAnotherSiteEndsNoPin`, and `e2e/bugs/sites/other-sites-catalog-ends-a-held-pin.sh`, and with `EVACUATED=1`.
