# A backup unpacked over source.dir loses pins

Found by a tester of the operator's tools. The script is `e2e/bugs/recovery/restore-over-source-dir-loses-pins.sh`. Lines are those of d25255d.

**How it showed.** A `directory` source is stopped, and `tar -x` puts a backup of `source.dir` over the present one. Two pins that are newer than the backup then give `EIO`, though their copies are
whole, and `status` says to restart those jobs. It showed 3 of 3; the control, which empties the directory first, passed. In the random run that found it, snapshots also stopped, with "a manifest is damaged".

The same random restores, of backups taken while the daemons ran, did no harm to a btrfs source (6 restores) or to one node of three (29).

**The promise.** PIN1, READ2 and SRC2: a `source.dir` that is lost, old or damaged is made good from the destination.

**The cause.** `driver/directory.json` has one name, and so becomes old. Pebble's files are numbered, and once the source has restarted since the backup the newer ones win, so the catalog stays new. Only a
recovery of the catalog holds snapshots again (`rehold`, `internal/source/recover.go:171`), and none begins. That is the root of `source-answers/damaged-driver-state-loses-pins.sh` too, but here the driver's
state loads, so a fix that waits for it to be missing won't do.

**The fix.** The source [holds again](unmounted-at-recovery-loses-pin.md) whatever is needed and the driver doesn't list. Test: `TestADriverThatHasLostItsStateGetsItsHoldsAgain`.
