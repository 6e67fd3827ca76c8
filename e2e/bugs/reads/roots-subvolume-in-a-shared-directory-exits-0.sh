#!/bin/bash
# A listing that fails in a nested subvolume counts as a failed read, after which `run` never exits with 0 (READ7, READ4). The operator has made a subvolume of half of a data
# set in a project's directory, which its group may write. A job's glob passes over that half, and `run` exits with 0. In the control only root may write there.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source 300M
mkdir -p "$DATA"/vision/part1
must btrfs -q subvolume create "$DATA/vision/part2"
touch "$DATA"/vision/part{1,2}/{1,2,3}.jpg
control || chmod g+w "$DATA/vision"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
count=$(as_user env -C "$W" "$FARSNAP" run --at at -- /usr/bin/python3 -c 'import glob; print(len(glob.glob("at/vision/*/*.jpg")))' 2>"$W/said")
status=$?
[ -n "$count" ] || broken "the job didn't run: $(cat "$W/said")"
[ $status != 0 ] || [ "$count" = 6 ] || bug "the job found $count of 6 files, and run exited with 0: $(cat "$W/said")"
held "run exited with $status"
