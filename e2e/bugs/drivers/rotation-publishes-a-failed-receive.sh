#!/bin/bash
# Directory driver on a target of `btrfs receive` whose names rotate. A stream breaks off, and the source refuses what it left. The next
# rotation renames that, and the source publishes it, so jobs read a part of a file. Breaks B1, B3, DIR4. In the control it is deleted first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
disk "$W/target" 500M btrfs
mkdir "$SNAPS/1" "$SNAPS/2" "$W/target/snaps"
hourly=$W/target/snaps/hourly
echo 1 >"$DATA/version" && take 1/hourly.0
btrfs -q send "$SNAPS/1/hourly.0" | btrfs -q receive "$W/target/snaps" || broken "the first send"
small_up --source "directory:$hourly.*"

head -c 1M /dev/urandom >"$DATA/new" && take 2/hourly.0
must mv "$hourly.0" "$hourly.1"
must btrfs -q send -f "$W/stream" -p "$SNAPS/1/hourly.0" "$SNAPS/2/hourly.0"
head -c 300K "$W/stream" | btrfs -q receive "$W/target/snaps" 2>/dev/null
try_snap

must mv "$hourly.1" "$hourly.2"
if control; then must btrfs -q subvolume delete "$hourly.0"; else must mv "$hourly.0" "$hourly.1"; fi
try_snap
must view job 0
[ ! -e "$W/job/new" ] || cmp -s "$W/job/new" "$DATA/new" ||
	bug "a file of 1048576 bytes came as $(stat -c %s "$W/job/new"); status: $(problems)"
held "no job saw a part of the file"
