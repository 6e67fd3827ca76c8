#!/bin/bash
# A user's rules take at most three quarters of the room (KEEP4). One store's file system has less room than its `capacity`.
# What it lacks must count neither for a user's share nor in `keep --list`.
# In the control that store's `capacity` is what its file system leaves.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/one" 108 1000000 && fill "$DATA/two" 12 1000000
up --source "btrfs:$DATA" --store-capacity 400MB --catalogs 1 --stores 2 --workers 1 --rtt 2ms 2>/dev/null
! control || must sed -i "s/^capacity.*/capacity = '165MB'/" "$LAB/store-0.toml"
own_disk store-0 200M # Rules have about 113 MB.
must within 30 eval 'on catalog-0 status --json | jq -e "all(.nodes[]; .state == \"leader\" or .state == \"serving\")" >/dev/null'
sleep 5
as 1001 worker-0 keep one >/dev/null 2>&1
shown=$(on worker-0 keep --list | tail -n 1)
as 1002 worker-0 keep two >/dev/null 2>"$W/said" || bug "\"$shown\" Those are one user's, and another hears: $(cat "$W/said")"
held "the second user's rule fits"
