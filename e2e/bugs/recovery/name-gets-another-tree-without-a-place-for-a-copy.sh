#!/bin/bash
# As operator/restore-of-both-gives-a-name-another-tree, with a source that can't write beside its snapshots.
# Breaks TREE3, PIN1 and PIN3. In the control catalog_copy is set.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
step() { job 0 "$@" -- cat "$W/at/version"; }
change 1
read_only_copies
up --source "directory:$W/read-only/*" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
! control || set_catalog_copy
must snap >/dev/null
back_up source catalog-0 store-0
change 2 && must snap >/dev/null
[ "$(step --pin train-7)" = 2 ] || broken "the first step"
change 3 && must snap >/dev/null
sleep 2

restore source catalog-0 store-0
each start source catalog-0 store-0
change 4 && must snap >/dev/null
[ "$(step)" = 4 ] || broken "no job starts after the restore"
second=$(step --pin train-7 2>"$W/why") || held "the second step was refused: $(cat "$W/why")"
[ "$second" = 2 ] || bug "two steps under one live pin name saw versions 2 and $second"
held "both steps saw one tree"
