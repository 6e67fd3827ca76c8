#!/bin/bash
# A new rule that doesn't fit in what others' rules have left is refused, and their kept files aren't evicted.
# A user makes such a rule under the name of a small one that they made earlier. It is taken, and root's rule, which
# hasn't grown, loses all its room. In the control the large rule has a new name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/small" 1 1K && fill "$DATA/env" 10 10M && fill "$DATA/set" 10 8M
up --source "btrfs:$DATA" --store-capacity 256MB --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must as 1001 worker-0 keep --wait --name mine small >/dev/null
must on worker-0 keep --wait --name site env >/dev/null

as 1001 worker-0 keep --wait --name "$(control && echo other || echo mine)" set >/dev/null 2>&1
status=$?
on worker-0 keep --list --wait >/dev/null 2>&1
state=$(state_of site)
must on worker-0 evict env >/dev/null 2>&1
cold=$(missing env)
[ "$state" = kept ] && [ "$cold" = 0 ] || bug "the user's rule of 80 MiB, with 34 MiB left for it, gave status $status; root's rule is now $state, and evict took $cold bytes of its files"
held "root's rule still keeps its files"
