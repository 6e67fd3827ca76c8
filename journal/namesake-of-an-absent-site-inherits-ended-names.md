# A site that is added while its namesake is away refuses that one's names

What remains of [second-site-inherits-ended-names](second-site-inherits-ended-names.md), **found by** its fixer. Script: `e2e/bugs/sites/namesake-of-an-absent-site-inherits-ended-names.sh`.

The first site is down, and a second is added under its `destination.name`. A job there with a name that is live at the first is refused, until `farsnap pin NAME`. That is against PIN7 and PIN16.

**No fix is possible while the first is away.** The source sees a silent site, and a caller of that name with empty disks. That is just what it sees when the first site has lost all its disks,
and then the name must not get a second tree. The refusal is the safe one of the two mistakes, and a name of its own spares the new site.

Open.
