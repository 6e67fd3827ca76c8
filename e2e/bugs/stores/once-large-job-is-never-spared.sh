#!/bin/bash
# One job's large pass displaces its own data first. Here a job under a named pin reads a large set, which another job's pass has since
# evicted. A job under that pin then reads 4 MB, which is all that it has in the stores, and the next pass evicts it. In the control
# the large set is read under another pin. Breaks STORE19.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/earlier" 56 1M
fill "$DATA/small" 40 100K
fill "$DATA/pass1" 50 2M
fill "$DATA/pass2" 50 2M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --store-capacity 64MiB --rtt 2ms
job() { must on worker-0 run --pin "$2" --at "$W/at" -- sh -c "cat $W/at/$1/* >/dev/null"; }
if control; then job earlier other; else job earlier mine; fi
job pass1 first
[ "$(cold_kb earlier)" -gt 28000 ] || broken "the large set stayed"

job small mine
job pass2 second
cold=$(cold_kb small) || broken "estimate"
[ "$cold" = 0 ] || bug "the pass evicted $cold of the 4000 KiB, while the stores have $((100 - $(cold_kb pass2) / 1024)) MiB of its own data"
held "the small set stayed"
