#!/bin/bash
# After a failed read, `run` names the file and never exits with 0 (READ4). Here the agent restarts with another agent.socket while a job runs, and goes on
# serving its view. The job loses a file to a broken hold, and ignores the error. `run` says nothing, and exits with 0. The control restarts it unchanged.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 1M /dev/urandom >"$DATA/weights"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
background on worker-0 run --at "$W/at" -- env -C "$W" sh -c \
	'touch ready; until [ -e go ]; do sleep 0.1; done; cat at/weights 2>/dev/null | wc -c >count; sleep 4' 2>"$W/said"
job=$!
must within 40 test -e "$W/ready"
lab kill worker-0
cp "$LAB/worker-0.toml" "$W/old.toml"
control || must sed -i 's/worker-0\.sock/moved.sock/' "$LAB/worker-0.toml"
lab start worker-0 || { cp "$W/old.toml" "$LAB/worker-0.toml" && must lab start worker-0; } # It may refuse the change.
rm "$DATA/weights"
must snap >/dev/null
must on source holds break 1 >/dev/null
touch "$W/go"
wait $job || held "run exited with $?: $(tail -n 1 "$W/said" | sed "s|$W/||g")"
[ "$(cat "$W/count")" = 0 ] || broken "the read didn't fail"
bug "the job got 0 of 1048576 bytes; run exited with 0 and said '$(cat "$W/said")'"
