#!/bin/bash
# Rules fill at most 40% of the stores. A user's rule on a data set has outgrown its room, so they keep one part at a time, under one name.
# Every earlier part stays protected, beyond any room, and pushes out the files that root keeps. Breaks KEEP1 and KEEP4. The control removes the outgrown rule first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/set" 1 1M && fill "$DATA/env" 20 1M
up --source "btrfs:$DATA" --store-capacity 256MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must as 1001 worker-0 keep --wait set >/dev/null
for part in 1 2 3 4 5 6; do fill "$DATA/set/$part" 10 5M; done
must snap >/dev/null
must within 20 eval '[ "$(state_of /set)" = unfit ]'
! control || must as 1001 worker-0 keep --remove set >/dev/null

for part in 1 2 3 4 5 6; do LIMIT=10 as 1001 worker-0 keep --wait --name current "set/$part" >/dev/null 2>&1; done
env="root's rule is $(state_of /env) with $(missing env) bytes cold"
must on worker-0 evict set >/dev/null 2>&1
protected=$(((301 << 20) - $(missing set))) room=$(on worker-0 keep --list --json | jq .room_bytes)
[ $protected -le "$room" ] || bug "all rules have room for $((room >> 20)) MiB, and evict spares $((protected >> 20)) MiB of one user's; $env"
held "evict spares $((protected >> 20)) MiB; $env"
