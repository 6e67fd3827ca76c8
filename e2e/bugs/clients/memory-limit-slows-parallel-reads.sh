#!/bin/bash
# Four jobs on one worker each read hydrated files in 64 streams. That brings the agent to its collector's limit, and triples its
# user time. The yardstick is the same agent with GOMEMLIMIT=off, which the control has twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
for i in $(seq 64); do head -c 12M /dev/urandom >"$DATA/shard$i"; done
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms --store-capacity 2GB
setting worker-0 agent 'cache_size = "256 MiB"'
must on worker-0 warm / >/dev/null

# measure GOMEMLIMIT: sets TICKS to the user time that a new agent takes for those jobs.
measure() {
	local id ids=()
	lab kill worker-0
	GOMEMLIMIT=$1 must lab start worker-0
	for _ in 1 2 3 4; do
		background on worker-0 run --at "$W/at" -- sh -c "ls $W/at/* | shuf | xargs -P64 -n1 cat >/dev/null"
		ids+=($!)
	done
	for id in "${ids[@]}"; do wait "$id" || broken "a job failed"; done
	TICKS=$(cut -d' ' -f14 "/proc/$(pid worker-0)/stat")
}
free=0 limited=0
for _ in 1 2; do
	measure off && free=$((free + TICKS))
	measure "$(control && echo off)" && limited=$((limited + TICKS))
done
said="the agent took $((limited / 100)) s of user time, and $((free / 100)) s without a limit"
[ $limited -le $((2 * free)) ] || bug "$said"
held "$said"
