#!/bin/bash
# Directory driver on a target of `btrfs receive`, with dates in the names. Monday's snapshot was missed, and is sent after
# Tuesday's. The source publishes it, so a job sees Monday after another saw Tuesday. Breaks B2, TREE4, DIR1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
disk "$W/target" 500M btrfs
mkdir "$W/target/snaps"
send() { btrfs -q send -p "$SNAPS/data.20260104" "$SNAPS/$1" | btrfs -q receive "$W/target/snaps" || broken "send $1"; }
echo sunday >"$DATA/day" && take data.20260104
echo monday >"$DATA/day" && take data.20260105
echo tuesday >"$DATA/day" && take data.20260106
btrfs -q send "$SNAPS/data.20260104" | btrfs -q receive "$W/target/snaps" || broken "the first send"
small_up --source "directory:$W/target/snaps/data.*"

! control || send data.20260105
send data.20260106
must try_snap
must [ "$(newest day)" = tuesday ]
control || send data.20260105
try_snap
got=$(newest day)
[ "$got" = tuesday ] || bug "a job read tuesday, and a later one read $got; status: $(problems)"
held "the later job read tuesday too"
