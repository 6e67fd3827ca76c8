#!/bin/bash
# Evacuated blocks have two copies, and a further one stops counting against the share once those are checked. Here one of a store's two disks
# stalls for 15 s during an evacuation. Its other disk stands in, the stalled label then lands too, and both stay. The control has no stall.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/in" 60 250K
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --hold-budget 1MB --rtt 2ms
must stop store-1
rm -r "${LAB:?}/data/store-1/store"
disk "$W/a" 800M && disk "$W/b" 800M
must sed -i "/^\[node.store\]/a dirs = ['$W/a', '$W/b']" "$LAB/store-1.toml"
must lab start store-1
must view job 0 --pin job
must on worker-0 warm --pin job in >/dev/null 2>&1
must settle

on_exit "fsfreeze -u $W/a"
control || must fsfreeze -f "$W/a"
rm -r "${DATA:?}/in"
must snap >/dev/null
sleep 15
control || must fsfreeze -u "$W/a"
must within 60 released 1
must within 60 well
two_copies() { [ "$(kept_mb)" -le 31 ]; }
within 60 two_copies || bug "a minute after all was well, 15 MB of files take $(kept_mb) MB of the stores' shares"
held "they take $(kept_mb) MB"
