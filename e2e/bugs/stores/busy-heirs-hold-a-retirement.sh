#!/bin/bash
# A store is retired while a job keeps the others full and fetching. They drop second copies to make room for its blocks,
# the job's fetches take that room first, and `retire` doesn't end while the job reads. Breaks STORE17.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/in" 4 100M
for reader in 1 2 3 4; do
	for i in $(seq 50); do must cp --reflink "$DATA/in/f1" "$DATA/$reader-$i"; done
done
up --source "btrfs:$DATA" --store-capacity 200MB --rate 1Gbit/s
must view job 0 --pin job
must cat "$W/job/in"/* >/dev/null

control || for reader in 1 2 3 4; do background cat "$W/job/$reader"-* >/dev/null 2>&1; done
sleep 2
began=$SECONDS
on catalog-0 retire store-2 >"$W/said" 2>&1 || bug "retire didn't end in $((SECONDS - began)) s: $(tail -n 1 "$W/said"); status: $(problems)"
held "retire took $((SECONDS - began)) s"
