#!/bin/bash
# The files of a rule that fits are never evicted. Here a full store gets a third disk, as the manual says, and a user then keeps
# files that take 30% of the store. All land on the new disk, which protects only half of its own part, and a job's pass
# evicts the rest. In the control the store has one disk of that size. Breaks KEEP1, CHECK6, STORE12.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 58 1M
fill "$DATA/old" 20 10M
fill "$DATA/data" 25 10M
sums "$DATA/env" >"$W/sums"
control && layout=(--disks 1 --store-capacity 192MiB) || layout=(--disks 2 --store-capacity 128MiB)
up --source "btrfs:$DATA" --catalogs 1 --stores 1 "${layout[@]}" --rtt 2ms
on worker-0 warm old >/dev/null 2>&1
must stop store-0
mkdir -p "$LAB/data/store-0/disk-2"
control || must sed -i "/^dirs/s|]|, '$LAB/data/store-0/disk-2']|; s/^capacity.*/capacity = '192 MiB'/" "$LAB/store-0.toml"
must lab start store-0
must settle
must on worker-0 keep --wait env >/dev/null 2>&1
must view scan 0
must view job 1

must timeout 100 cat "$W"/scan/data/* >/dev/null
state=$(rule_state) cold=$(cold_kb env) said=$(problems)
must lab link cut
n=$(good_at_once "$W/job/env" "$W/sums" 30)
[ "$n" = 58 ] || bug "after a job's pass the rule is \"$state\", but $cold KiB of it is cold, and $n of its 58 files read without the source; status: ${said:-all is well}"
held "the rule is \"$state\", and all its files read"
