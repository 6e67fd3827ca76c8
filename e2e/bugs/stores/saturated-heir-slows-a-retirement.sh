#!/bin/bash
# A store is retired while a `warm` saturates another's slow disk. Its blocks' new copies get one write in eight batches there,
# so `retire` doesn't end while the warm lasts. Breaks STORE17. In the control the disk is as slow, and nothing is warmed.
#   FULL=1   the warm has filled that disk before the retirement
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/small" 1000 2000
fill "$DATA/large" 1 100M
for i in $(seq 200); do must cp --reflink "$DATA/large/f1" "$DATA/large/$i"; done
up --source "btrfs:$DATA" --catalogs 1 --workers 1 --store-capacity 200MB --rate 1Gbit/s
own_disk store-0 500M
must settle
must on worker-0 warm small >/dev/null
must settle

slow=$LAB/data/store-0
on_exit "touch $W/enough; sleep 1; fsfreeze -u $slow"
slow_down() { while [ ! -e "$W/enough" ] && fsfreeze -f "$slow"; do sleep 0.3 && fsfreeze -u "$slow"; done; }
background slow_down
control || LIMIT=300 background on worker-0 warm large >/dev/null 2>&1
sleep 1
[ -z "${FULL:-}" ] || sleep 7
began=$SECONDS
on catalog-0 retire store-2 >"$W/said" 2>&1 || bug "retire didn't end in $((SECONDS - began)) s; status: $(problems)"
held "retire took $((SECONDS - began)) s"
