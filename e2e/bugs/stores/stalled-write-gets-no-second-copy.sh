#!/bin/bash
# Once every store answers and none is copying, losing one costs no hydrated block. Here a store's disk stalls for 10 s, and a `warm`
# that waits for it is interrupted. The stalled writes land afterwards, and are never copied, even once a job has read them.
# In the control the disk stalls for 3 s. Breaks STORE4, STORE6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/in" 40 200K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 3 --rtt 2ms
own_disk store-1 1500M
dir=$LAB/data/store-1
for n in 1 2; do must view "job$n" $n --pin job; done
must settle

on_exit "fsfreeze -u $dir"
must fsfreeze -f "$dir"
LIMIT=2 on worker-0 warm --pin job in >/dev/null 2>&1
if control; then sleep 1; else sleep 8; fi
must fsfreeze -u "$dir"
must within 60 well
[ "$(good "$W/job1/in" "$W/sums")" = 40 ] || broken "the job's reads"
sleep 30
must settle
must well

must lab link cut
must lab kill store-1
n=$(good_at_once "$W/job2/in" "$W/sums" 30)
[ "$n" = 40 ] || bug "all was well, but without the store that had stalled, $n of 40 hydrated files read"
held "all 40 files read from the other store"
