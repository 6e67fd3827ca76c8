#!/bin/bash
# A job has one tree, and open views go on after a restore (CHECK1, PIN11). A job's script always runs `pin --afresh`, as pins.md allows. One of its workers
# is cut off while the site is restored, and the script runs on another. The name gets a second tree. In the control the worker isn't cut off.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version" && fill "$DATA/file" && cp "$DATA/file" "$W/expected"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 2ms
NODES="catalog-0 store-0 store-1"
must on worker-0 pin --afresh train >/dev/null
must view first 0 --pin train
fill "$DATA/file" && version 2
back_up $NODES

control || each pause worker-0
restore $NODES
each start $NODES
[ "$(LIMIT=90 seen 1)" = 2 ] || broken "no job starts"
! control || sleep 35 # The agent renews its pin.
LIMIT=60 on worker-1 pin --afresh train >/dev/null 2>&1
second=$(seen 1 --pin train)
each resume worker-0
sleep 35
reads "$W/first/file" "$W/expected" && WHY="its bytes" || lost=1
[ "${second:-1}${lost:-}" = 1 ] || bug "the job's first worker has version 1, and its second got '$second'. The first one's next read gave: $WHY"
held "the job has one tree, and its view reads"
