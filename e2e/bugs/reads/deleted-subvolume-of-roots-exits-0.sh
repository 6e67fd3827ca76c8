#!/bin/bash
# As roots-subvolume-in-a-shared-directory-exits-0.sh (READ7, READ4), but root deletes the subvolume between the site's snapshot and the source's listing of that.
# A job's glob passes over it, and `run` exits with 0. In the control the subvolume stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
mkdir -p "$DATA"/vision/part1 "$FS/taken"
must btrfs -q subvolume create "$DATA/vision/part2"
touch "$DATA"/vision/part{1,2}/{1,2,3}.jpg
chmod g+w "$DATA/vision"
must btrfs -q subvolume snapshot -r "$DATA" "$FS/taken/1"
control || must btrfs -q subvolume delete "$DATA/vision/part2"
control || must btrfs -q subvolume sync "$FS"
up --source "btrfs:$DATA" --follow "$FS/taken/*" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
count=$(as_user env -C "$W" "$FARSNAP" run --pin trial --at at -- /usr/bin/python3 -c 'import glob; print(len(glob.glob("at/vision/*/*.jpg")))' 2>"$W/said")
status=$?
[ -n "$count" ] || broken "the job didn't run: $(cat "$W/said")"
[ $status != 0 ] || [ "$count" = 6 ] || bug "the job found $count of 6 files, and run exited with 0: $(cat "$W/said")"
held "run exited with $status"
