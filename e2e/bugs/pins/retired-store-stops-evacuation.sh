#!/bin/bash
# After a blackout one of two stores is lost, and is retired with --dead before the other has started. That one takes it for
# forgotten, and refuses all evacuation for a pin lifetime, so the source keeps its holds. Breaks HOLD8, HOLD9, STORE12, CAT18.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source
fill "$DATA/in" 8 2M
ONE_COPY=1 up --source "btrfs:$DATA" --stores 2 --hold-budget 5MB
must on worker-0 pin old >/dev/null
must settle

each kill $CATALOGS store-0 store-1
each start $CATALOGS
! control || { each start store-0 && sleep 3; }
must on catalog-0 retire --dead store-1 >/dev/null 2>&1
control || each start store-0
[ -n "$(shown 0)" ] || broken "no job started"

fill "$DATA/in" 8 2M
must snap >/dev/null
within 60 released 1 || bug "no evacuation in 60 s; status says: $(report '[.problems[] | .what + ": " + .remedy] | join("; ")')"
held "the pin was evacuated"
