#!/bin/bash
# The catalog nodes once start with a clock that is a day ahead, which is then put right. For that day no stop counts as long,
# so no restart pins follow a restore, and a job on a cut-off worker loses its hold. Breaks CAT11, PIN1, B12.
# Only those processes have the wrong clock. In the control it is right.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --stores 1 --rtt 2ms
nodes=(catalog-0 catalog-1 catalog-2)
job_starts() { LIMIT=60 on worker-1 run --at "$W/at" -- true 2>/dev/null; }
start_all() { for who in "${nodes[@]}" store-0; do start_by_hand "$who" node; done; }
kill_all() { for who in "${nodes[@]}" store-0; do kill -9 "$(pid "$who")" && within 10 eval "! alive $who"; done; }
ahead() { control || shift_clock "$1" "$2"; }

# Each is stopped once its clock is wrong, so that they found their cluster only then.
kill_all
start_by_hand store-0 node
for who in "${nodes[@]}"; do
	start_by_hand "$who" node
	sleep 1
	ahead "$who" 86400
	kill -STOP "$(pid "$who")"
done
for who in "${nodes[@]}"; do kill -CONT "$(pid "$who")"; done
must job_starts
for who in "${nodes[@]}"; do ahead "$who" 0; done
# The jump looked like a long stop. Nothing was restored, so the operator ends its pins.
must snap >/dev/null
for id in $(on worker-1 pins --json | jq -r '.[].id | select(startswith("restart-"))'); do must on worker-1 unpin --id "$id" >/dev/null; done

# As in recovery/quick-restore-loses-a-hold.sh, but the restore takes over a minute.
must lab link cut >/dev/null
sleep 1
kill_all
for who in "${nodes[@]}" store-0; do must cp -a "$LAB/data/$who" "$W/backup-$who"; done
start_all
must view job 0 --pin job 2>/dev/null
must lab pause worker-0
kill_all
for who in "${nodes[@]}" store-0; do rm -rf "${LAB:?}/data/$who" && mv "$W/backup-$who" "$LAB/data/$who"; done
sleep 70
start_all
must lab link heal >/dev/null
for n in 3 4; do echo $n >"$DATA/version" && must snap >/dev/null; done
within 25 released 2
kept=$(holds) pins=$(on worker-1 pins --json | jq -c 'map(.id)')
must lab resume worker-0
got=$(timeout -s KILL 60 cat "$W/job/version" 2>&1)
[ "$got" = 1 ] || bug "after a stop of 70 s the pins were $pins and the source held only $kept; the job's read gave: ${got##*: }"
held "the pins were $pins, and the job read its file"
