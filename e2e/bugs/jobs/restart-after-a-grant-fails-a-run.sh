#!/bin/bash
# The agent answers a `run`, and is restarted before `run` has read the answer, as on a busy worker; here `run` is paused for that.
# The job fails with "the view's mount didn't arrive", though the agent is back. Breaks PIN16, UP2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
granted() { compgen -G "$LAB/data/worker-0/views/*.json" >/dev/null; }

for attempt in {1..8}; do
	within 30 eval '! granted' || broken "the last view didn't end"
	must lab pause catalog-0
	FARSNAP_CONFIG=$LAB/worker-0.toml background "$FARSNAP" run --at "$W/at" -- cat "$W/at/file" >"$W/said" 2>&1
	job=$!
	sleep 1
	! gone $job || broken "the job didn't wait"
	kill -STOP $job
	must lab resume catalog-0
	within 30 granted || broken "no view was granted"
	sleep 0.5
	control || { lab kill worker-0; must lab start worker-0; }
	kill -CONT $job
	wait $job || bug "start number $attempt failed: $(tail -n 1 "$W/said")"
done
held "all 8 jobs ran"
