#!/bin/bash
# Directory driver on a target of `btrfs receive` whose names rotate. The site's first stream breaks off, and the next rotation renames what it
# left. The source then starts and publishes that, so jobs read a part of a file. Breaks B1, B3, DIR4. In the control the stream is whole.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source
disk "$W/target" 500M btrfs
mkdir "$W/target/snaps"
hourly=$W/target/snaps/hourly
head -c 1M /dev/urandom >"$DATA/new" && take hourly.0
must btrfs -q send -f "$W/stream" "$SNAPS/hourly.0"
control || must truncate -s 300K "$W/stream"
btrfs -q receive -f "$W/stream" "$W/target/snaps" 2>/dev/null
sleep 2
must mv "$hourly.0" "$hourly.1"

# A source that refuses it has nothing to publish, so the lab doesn't come up.
if ! timeout 60 "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --catalogs 1 --stores 2 --workers 1 --rtt 5ms --source "directory:$hourly.*" >"$W/up" 2>&1; then
	! control && grep -qs 'half made' "$W/up" "$LAB/logs/source.log" || broken "lab up: $(tail -n 1 "$W/up")"
	held "the source refused what the receive left"
fi
must view job 0
cmp -s "$W/job/new" "$DATA/new" || bug "a file of 1048576 bytes came as $(wc -c <"$W/job/new"); status: $(problems)"
held "the job read the whole file"
