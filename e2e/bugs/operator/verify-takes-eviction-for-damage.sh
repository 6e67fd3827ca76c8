#!/bin/bash
# `verify` runs while a full store evicts. It takes a block that has just been evicted for a damaged one, and calls a sound store
# `repaired`, or `damaged` with exit status 3. Breaks OPS8. In the control the store has room for everything.
# shellcheck disable=SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
for d in $(seq 8); do mkdir "$DATA/$d" && head -c 24M /dev/urandom | split -a 3 -b 16000 - "$DATA/$d/"; done
control || STORE='store = "64 MB"'
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && worker w1
init && deploy source c1 s1 w1
must at w1 wait >/dev/null

read_on() { while [ -e "$W/pid/w1" ]; do at w1 warm $((RANDOM % 8 + 1)) >/dev/null 2>&1; done; }
background read_on
runs=0 end=$((SECONDS + 90))
while [ $SECONDS -lt $end ]; do
	runs=$((runs + 1))
	at c1 verify >"$W/report" 2>/dev/null
	! grep -qE 'store +(repaired|damaged)' "$W/report" || bug "with no fault, run $runs of verify says: $(grep store "$W/report")"
	grep -qE 'store +sound' "$W/report" || broken "verify says: $(cat "$W/report")"
done
held "$runs runs of verify found the store sound"
