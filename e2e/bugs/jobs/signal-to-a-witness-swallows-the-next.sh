#!/bin/bash
# A user means to end a job, and sends SIGTERM to its newest farsnap process, as `pkill -n farsnap` would. That is a witness, so nothing happens.
# Later they send it to `run` itself, which takes it for the group's and drops it. Breaks MOUNT4. The control sends only the second.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
background env FARSNAP_CONFIG="$LAB/worker-0.toml" setsid "$FARSNAP" run --at "$W/at" -- sh -c "touch $W/begun; exec sleep 300"
run=$!
must within 60 test -e "$W/begun"
if ! control; then
	for id in $(pgrep -g "$run" -x farsnap-witness); do must kill "$id"; done
fi
sleep 5
must kill "$run"
ended() { ! grep -qs '^State:.[^Z]' "/proc/$run/status"; }
within 30 ended || bug "30 s after a SIGTERM to run, its command goes on"
held "SIGTERM ended the job"
