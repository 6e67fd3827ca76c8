# Late stores cost a pin its number

**Found by** a developer, when the control of `pins/reserve-refuses-a-tree-that-fits.sh` gave `BUG` in 2 of 10 runs. That script is unchanged, and can still meet this by chance.
Script: `e2e/bugs/pins/late-stores-cost-a-pin-its-number.sh`. With the stores 1 to 5 s late, it showed in 6 of 14 runs. d25255d keeps no such pin at all.

A `directory` source has no place for a copy of its catalog, and `source.dir` and the catalog node are lost. The new tree is published as snapshot 1, which is a live pin's number.
A pin lifetime later that pin ends, and the two stores that had its tree drop it. In one run the site took the old tree back instead, and then replication stopped and no job started.

**Cause**, by reading. Such a source has no record of the site, so the site counts as new (`newToSource`), and `State.Unanswered` in `internal/meta/control/head.go` doesn't ask it to wait for the stores.
Once it has offered number 1, `reusedLocked` in `internal/source/relist.go` no longer takes that back. Why only half of the runs show it isn't known.

**Tried.** `farsnap snapshot` before the catalog node's start doesn't show it, in 8 runs. No fix was tried. The source could hold its first offer until a store has answered,
but a new site would then get no tree without a store. Or it could take back a number that no pin has been given.

Open.
