#!/bin/bash
# Directory driver on a target of `btrfs receive`. An incremental stream stalls after its first command, which makes a writable snapshot of the
# last. The source publishes that. The stream then goes on and changes it, so its jobs get EIO. Breaks TREE7, PIN1, READ2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
disk "$W/target" 500M btrfs
mkdir "$W/target/snaps"
echo sunday >"$DATA/day" && take data.20260104
echo monday >"$DATA/day" && take data.20260105
btrfs -q send "$SNAPS/data.20260104" | btrfs -q receive "$W/target/snaps" || broken "the first send"
small_up --source "directory:$W/target/snaps/data.*"

must btrfs -q send -f "$W/stream" -p "$SNAPS/data.20260104" "$SNAPS/data.20260105"
# The stream's header has 17 bytes. A command's has 10, and begins with the length of the rest.
first=$((17 + 10 + $(od -An -tu4 -j17 -N4 "$W/stream")))
receive() { { head -c $first "$W/stream" && within 60 test -e "$W/go" && tail -c +$((first + 1)) "$W/stream"; } | btrfs -q receive "$W/target/snaps"; }
on_exit "touch $W/go"
background receive
receiver=$!
must within 10 test -d "$W/target/snaps/data.20260105"
control || try_snap
must view job 0
touch "$W/go"
must wait $receiver
try_snap
got=$(says "$W/job/day") new=$(newest day)
[ "$got $new" = "sunday monday" ] || bug "both of the site's snapshots are whole, and a running job got '$got'; a new one got '$new'"
held "both jobs read their files"
