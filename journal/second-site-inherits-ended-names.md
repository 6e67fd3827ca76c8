# A new second site refuses the names that are live at the first

Found by a tester of the operator's tools. Script: `e2e/bugs/sites/second-site-inherits-ended-names.sh`.

A site is added under the first one's `destination.name`. A job there with `--pin train`, a name that only the first site has had, is refused: "ended long ago, or before a restore".
`farsnap pin train` mends it. By the code, Slurm's names are closed likewise. At d25255d the job started.

**The promise.** PIN16, and PIN3, by which only a name that has ended is refused.

**The cause.** `greetLocked` (`internal/source/sites.go`) gives the newcomer the first site's pins, in case it is that site with new disks, and `Hear` closes their names
(`internal/meta/control/handback.go:228`). Nothing opens them once the source has said that it is another site.

No fix was tried. Only the first site's further calls tell the two cases apart, so every wiped site would have to wait for those. A name of its own for the second site prevents it.

Open.
