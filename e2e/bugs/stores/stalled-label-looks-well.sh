#!/bin/bash
# A store whose writes stall says so after 6 s, and others do its work. Here a store's only disk stalls, and hydrated files are evacuated.
# Only batches of frames are timed, so its label hangs unseen, and each batch of the move waits 20 s for it. The control lists that disk in `dirs`.
# Breaks STORE16.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
must python3 -c 'import os, sys
os.mkdir(f"{sys.argv[1]}/in")
for i in range(4000):
    open(f"{sys.argv[1]}/in/{i}", "wb").write(os.urandom(3000))' "$DATA"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --hold-budget 1MB --rtt 2ms
dir=$LAB/data/store-1
! control || must sed -i "/^\[node.store\]/a dirs = ['$dir']" "$LAB/store-1.toml"
own_disk store-1 1500M
must view job 0 --pin job
must on worker-0 warm --pin job in >/dev/null 2>&1
must settle

on_exit "fsfreeze -u $dir"
must fsfreeze -f "$dir"
rm -r "${DATA:?}/in"
must snap >/dev/null
within 60 released 1 || bug "after a minute the hold is still there, and status says: $(problems)"
problems | grep -q store-1 || bug "status doesn't name the store"
held "the others have done its work, and status names it"
