# A deposed taker's late hold was never released

**Found by** the tester of the operator's tools. Script: `e2e/bugs/source-machines/deposed-takers-late-hold-is-never-released.sh`.

The taker's machine froze as it began `hold`. Another took over, and released that snapshot in time. The first thawed and held it, so the site can never prune it. No job is hurt.

**Cause.** The fence is checked only before the command, and a reader forgets its own records.

**Fix.** The fence is checked after the command too, so a late one leaves its record unfinished. A reader sends such records to the taker before it forgets them.
The taker sweeps them like its own: under the snapshot's present name, once all holds are known, and unless it holds that snapshot too.
The old taker can't release it by itself, since the new one may need it by then.

**Test.** `TestTheNextTakerReleasesALateHold`, and the script.

**Cost.** One more rename in `source.catalog_copy` for each `hold`. A `release` may be run twice after a handover.

**Left.** The record is in the old taker's `source.dir`, so the hold stays until that machine is back. A late renewal has its record only once the command has ended.
