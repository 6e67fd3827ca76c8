#!/bin/bash
# Kept files are never evicted (KEEP1, CHECK6). One store of four is retired. Of three rules the second no longer fits, but the first and the third
# do. `fitLocked` gives the second all of the room and the slack, and drops the third whole. In the control the second is removed first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/first" 20 1M && fill "$DATA/large" 64 1M && fill "$DATA/small" 15 1M && fill "$DATA/data" 125 2M
up --source "btrfs:$DATA" --store-capacity 128MiB --stores 4 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must within 60 eval 'on worker-0 keep --list --json | jq -e ".room_bytes > 101 * 1048576" >/dev/null'
for rule in first large small; do must on worker-0 keep --wait $rule >/dev/null; done
! control || must on worker-0 keep --remove large >/dev/null
must on catalog-0 retire store-3 >/dev/null
control || must within 90 eval '[ "$(state_of /large)" = unfit ]'
for _ in 1 2; do must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/data/* >/dev/null" 2>/dev/null; done
[ "$(missing small)" = 0 ] || bug "the small rule is $(state_of /small) and has lost $(missing small) bytes, though the rules that fit need 35 of 76 MiB"
held "the small rule is kept"
