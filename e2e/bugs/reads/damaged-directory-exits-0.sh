#!/bin/bash
# A failed listing counts as a failed read, after which `run` never exits with 0 (READ7, READ4). Half of a colleague's data set is in a directory
# that is damaged on the source's disk. A job's glob passes over that half, `run` blames another user for a gap, and exits with 0.
# In the control the data set is the job's own user's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
mkdir -p "$W"/data/vision/part{1,2} "$W/copies/1"
touch "$W"/data/vision/part{1,2}/{1,2,3}.jpg
chmod -R u=rwX,go=rX "$W/data"
chown -R "$(control && echo 61001 || echo 61002)" "$W/data/vision"
must mkfs.ext4 -q -d "$W/data" "$W/1.img" 16M >/dev/null
must debugfs -w -R "zap_block -f /vision/part2 0" "$W/1.img" 2>/dev/null
must mount -o loop,ro "$W/1.img" "$W/copies/1"
seal "$W/copies/1"
up --source "directory:$W/copies/*" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
count=$(as_user env -C "$W" "$FARSNAP" run --at at -- /usr/bin/python3 -c 'import glob; print(len(glob.glob("at/vision/*/*.jpg")))' 2>"$W/said")
status=$?
[ -n "$count" ] || broken "the job didn't run: $(cat "$W/said")"
[ $status != 0 ] || [ "$count" = 6 ] || bug "the job found $count of 6 files, and run exited with 0: $(cat "$W/said")"
held "run exited with $status"
