#!/bin/bash
# Kept files are never evicted (KEEP1). A rule is made for hydrated files while a store's only disk stalls. `Set.Mark` reports them as marked
# without marking them, and nothing has the leader mark them again after the stall. In the control the stall has ended before.
#   DIRS=1   that disk is listed in `dirs`
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 20 1M && fill "$DATA/other" 1 1M
up --source "btrfs:$DATA" --store-capacity 128MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
dir=$LAB/data/store-0
[ -z "${DIRS:-}" ] || must sed -i "/^\[node.store\]/a dirs = ['$dir']" "$LAB/store-0.toml"
own_disk store-0 600M
must on worker-0 warm env >/dev/null 2>&1
sleep 3

on_exit "fsfreeze -u $dir"
must fsfreeze -f "$dir"
LIMIT=2 on worker-0 warm other >/dev/null 2>&1
sleep 8
! control || { must fsfreeze -u "$dir" && sleep 2; }
LIMIT=10 on worker-0 keep env >/dev/null 2>&1
sleep 5
control || must fsfreeze -u "$dir"
must on worker-0 keep --wait env >/dev/null
sleep 10
must test "$(state_of /env)" = kept
must on worker-0 evict env >/dev/null 2>&1 # It spares kept files, as full stores do.
cold=$(missing env) && [ -n "$cold" ] || broken "estimate"
[ "$cold" = 0 ] || bug "evict dropped $cold bytes of a rule that is $(state_of /env)"
held "the kept files stayed"
