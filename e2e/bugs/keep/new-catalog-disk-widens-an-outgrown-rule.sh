#!/bin/bash
# Rules fill at most 40% of the stores (KEEP1, KEEP4). Old files are moved into a user's rule, which outgrows its room, and the catalog node later gets an empty disk.
# The rule then covers all of them. The user keeps one part at a time, under one name, and every earlier part stays protected. The control keeps the disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/set" 1 1M && fill "$DATA/env" 20 1M
mkdir "$DATA/incoming"
for file in {1..6}-{0..9}; do head -c 5M /dev/urandom >"$DATA/incoming/$file"; done
up --source "btrfs:$DATA" --store-capacity 256MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must as 1001 worker-0 keep --wait set >/dev/null
must mv "$DATA"/incoming/* "$DATA/set/"
must snap >/dev/null
must within 20 eval '[ "$(state_of /set)" = unfit ]'
sleep 5 # The leader records its room.
control || { must lab wipe catalog-0 && must lab start catalog-0; }
must within 90 eval '[ "$(state_of /env 2>/dev/null) $(state_of /set 2>/dev/null)" = "kept unfit" ]'

for part in 1 2 3 4 5 6; do LIMIT=10 as 1001 worker-0 keep --wait --name current "set/$part-*" >/dev/null 2>&1; done
env="root's rule is $(state_of /env) with $(missing env) bytes cold"
must on worker-0 evict set >/dev/null 2>&1
protected=$(((301 << 20) - $(missing set))) room=$(on worker-0 keep --list --json | jq .room_bytes)
[ $protected -le "$room" ] || bug "all rules have room for $((room >> 20)) MiB, and evict spares $((protected >> 20)) MiB of one user's; $env"
held "evict spares $((protected >> 20)) MiB; $env"
