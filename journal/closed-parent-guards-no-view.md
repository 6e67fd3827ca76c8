# A closed directory above the source still guards no view

Left by [the warning in `doctor`](closed-parent-of-the-source-opens-it.md), which says why. Script: `remaining/closed-parent-guards-no-view.sh`.

A user whom only a directory above the subvolume keeps out reads its files in a view. A fix would send the owners, modes and ACLs of those directories with each snapshot,
and have agents test them as they do above a `--subtree`. That wasn't tried.

Open.
