#!/bin/bash
# K37. A catalog node is dead, and the agent is restarted at once, 20 times, while short jobs start. `run` outlasts
# that now, but a `mount` whose request is under way fails. Breaks PIN16.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA"
each pause catalog-0
[ -n "$(shown 0)" ] || broken "no job starts"

runs() { while [ ! -e "$W/stop" ]; do job 0 -- cat "$W/at/version" >/dev/null 2>>"$W/run-said"; echo $? >>"$W/runs"; sleep 0.1; done; }
mounts() {
	local n=0
	while [ ! -e "$W/stop" ]; do view "m$1-$((n++))" 0 2>>"$W/mount-said"; echo $? >>"$W/mounts"; sleep 0.5; done
}
ids=()
for i in 1 2 3 4; do background runs; ids+=($!); done
for i in 1 2; do background mounts $i; ids+=($!); done
for i in $(seq 20); do
	control || { each kill worker-0; each start worker-0; }
	sleep 0.7
done
touch "$W/stop"
wait "${ids[@]}"
failed() { echo "$(grep -vc '^0$' "$W/$1") of $(wc -l <"$W/$1")"; }
for target in "$W"/m?-*; do on worker-0 unmount "$target" >/dev/null 2>&1; done
within 40 is worker-1 '. == []' pins
left=$(on worker-1 pins --json | jq length)
summary="$(failed runs) runs and $(failed mounts) mounts failed, and $left pins were left"
! grep -qv '^0$' "$W/runs" "$W/mounts" && [ "$left" = 0 ] || bug "$summary: $(cat "$W/run-said" "$W/mount-said" | grep -v 'still waiting' | head -n 1)"
held "$summary"
