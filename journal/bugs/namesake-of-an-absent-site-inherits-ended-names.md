# A site that is added while its namesake is away refuses that one's names

The script now holds. [Claims](../claims.md) has the rule that replaced this entry's conclusion, and what is left.

What remains of [second-site-inherits-ended-names](second-site-inherits-ended-names.md), **found by** its fixer. Script: `e2e/bugs/sites/namesake-of-an-absent-site-inherits-ended-names.sh`.

The first site is down, and a second is added under its `destination.name`. A job there with a name that is live at the first is refused, until `farsnap pin NAME`. That is against PIN7 and PIN16.

**No fix is possible while the first is away.** The source sees a silent site, and a caller of that name with empty disks. That is just what it sees when the first site has lost all its disks,
and then the name must not get a second tree. The refusal is the safe one of the two mistakes, and a name of its own spares the new site.

A second fixer looked for a way round that, by reasoning alone:

| Idea | Why it fails |
|---|---|
| Tell the sites apart by their addresses, nodes' names or certificates | A site that is rebuilt may get new ones, while its workers keep their jobs |
| Ask the worker whether it knew the first site | A late worker of a running job may never have had a view |
| Give the name the first site's tree | At a true second site that is a new pin below the head, against TREE4 |
| Wait, and not refuse | The job would hang until the first site returns, and for good after a wipe. The refusal names its remedy |

The names also stay closed once the first site is back. They could be opened then, but the stores' copies hand ended names back, so that needs a new kind of record. It was not built.

Open.
