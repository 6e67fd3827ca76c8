# A new second site refuses the names that are live at the first

Found by a tester of the operator's tools. Script: `e2e/bugs/sites/second-site-inherits-ended-names.sh`.

A site is added under the first one's `destination.name`. A job there with `--pin train`, a name that only the first site has had, is refused: "ended long ago, or before a restore".
`farsnap pin train` mends it. By the code, Slurm's names are closed likewise. At d25255d the job started.

**The promise.** PIN16, and PIN3, by which only a name that has ended is refused.

**The cause.** `greetLocked` (`internal/source/sites.go`) gives the newcomer the first site's pins, in case it is that site with new disks, and `Hear` closes their names
(`internal/meta/control/handback.go:228`). Nothing opens them once the source has said that it is another site.

**The fix.** The source answers a caller without an id only once the site of that name has gone on calling, or fallen silent (`awaitNamesake`). A site that it has told apart hears nothing of the
first one's pins, also once it has an id. If the first site is away just then, the source can't tell the newcomer from that site with new disks, and the names stay closed, as they must after a wipe.

The same mistake made the newcomer doubt its pins, so for a pin lifetime it evacuated none and the source released nothing (HOLD8). `e2e/bugs/sites/new-namesake-cant-evacuate.sh` shows that.

**Cost.** A second site under one name starts up to 10 s later. A wiped site waits up to 3 s, or 8 s if its last call was never hung up.

**It came back on a starved machine.** The wait ended after 12 s, and the proof that the first site lives can take 10. So a delay of 2 s made the source answer as if that site were gone,
and the test failed twice under load. A pause of 6 s at the right moment showed it at will. The wait now has no limit of its own: without either proof the call runs out, and the next goes on waiting.
Silence is now 3 s between calls, where it was 1.

**Test.** `node.TestASecondSiteUnderOneNameDoesNotWaitForTheFirstsStores`.
