#!/bin/bash
# The end of a view under a running job counts as a failed read, after which `shell` says so and doesn't exit with 0 (READ7, READ4). Here root stops the agent
# under a shell, whose script then finds no files. `shell` says nothing, and exits with 0. The control gives that script to `run`.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/vision"
touch "$DATA"/vision/{1,2,3}.jpg
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
cat >"$W/script" <<END
cd $W; touch ready; until [ -e go ]; do sleep 0.1; done
python3 -c 'import glob; print(len(glob.glob("at/vision/*.jpg")))' >count
END
verb=(shell --at "$W/at")
! control || verb=(run --at "$W/at" -- sh)
start() { SHELL=/bin/sh on worker-0 "${verb[@]}" <"$W/script" 2>"$W/said"; }
background start
job=$!
must within 40 test -e "$W/ready"
must on worker-0 agent --stop
touch "$W/go"
wait $job || held "it exited with $?: $(tail -n 1 "$W/said")"
[ "$(cat "$W/count")" = 0 ] || broken "the view didn't end"
bug "the script found 0 of 3 files; shell exited with 0 and said '$(tail -n +2 "$W/said")'"
