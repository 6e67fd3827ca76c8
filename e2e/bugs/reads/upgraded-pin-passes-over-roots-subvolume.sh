#!/bin/bash
# As roots-subvolume-in-a-shared-directory-exits-0.sh (READ7, READ4), but on a pin whose snapshot ca881442 has listed. After the upgrade a job's glob passes
# over root's subvolume, and `run` exits with 0. In the control there is no earlier release. OLD=PATH names a build of it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA"/vision/part1
must btrfs -q subvolume create "$DATA/vision/part2"
touch "$DATA"/vision/part{1,2}/{1,2,3}.jpg
chmod g+w "$DATA/vision"
control || use_release ca881442 "${OLD:-}"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must as_user "$FARSNAP" pin trial >/dev/null
lab kill all
FARSNAP=$TESTED
must lab start all
count=$(as_user env -C "$W" "$FARSNAP" run --pin trial --at at -- /usr/bin/python3 -c 'import glob; print(len(glob.glob("at/vision/*/*.jpg")))' 2>"$W/said")
status=$?
[ -n "$count" ] || broken "the job didn't run: $(cat "$W/said")"
[ $status != 0 ] || [ "$count" = 6 ] || bug "the job found $count of 6 files, and run exited with 0: $(cat "$W/said")"
held "run exited with $status"
