#!/bin/bash
# If a job's path no longer leads to its view, `run` kills its command and fails (JOB3, READ7). The tree is mounted at /data, and a job has the newest
# snapshot of one project at its usual path, /data/vision. The mount is then renewed. The job finds no files from then on, and `run` exits with 0.
# The control leaves the mount alone.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/vision"
touch "$DATA"/vision/{1,2,3}.jpg
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must view data 0
background on worker-0 run --subtree vision --at "$W/data/vision" -- env -C "$W" sh -c 'touch ready; until [ -e go ]; do sleep 0.1; done
	python3 -c "import glob; print(len(glob.glob(\"data/vision/*.jpg\")))" >count; sleep 3' 2>"$W/said"
job=$!
must within 40 test -e "$W/ready"
if ! control && on worker-0 unmount "$W/data" >/dev/null; then
	must view data 0
fi
touch "$W/go"
wait $job || { status=$? && ! control && held "run exited with $status: $(head -n 1 "$W/said" | sed "s|$W/||g")"; } || broken "$(cat "$W/said")"
[ "$(cat "$W/count")" = 3 ] || bug "the job found $(cat "$W/count") of 3 files; run exited with 0 and said '$(cat "$W/said")'"
held "the job found its files"
