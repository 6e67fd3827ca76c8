#!/bin/bash
# On any kernel, --results and --writable work for an ordinary user, or are refused just where docs/kernels.md and `doctor` say so.
# The kernel forgets the layer's unused names midway: remounts stand in for short memory. In the control it forgets nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/logs"
echo 1 | tee "$DATA/p/logs/f" >"$DATA/p/twin" && ln "$DATA/p/twin" "$DATA/p/other"
chown -R $ADA:$ADA "$DATA/p"
site --workers 1
LIMIT=300
on worker-0 doctor >"$W/doctor" 2>&1
grep -iE 'kernel|Linux' "$W/doctor"
before() { printf '%s\n' "$(uname -r)" "$1" | sort -VC; }

must ada mkdir "$OUT/results"
ada farsnap run --at "$AT" --results "$AT/p/out=$OUT/results" -- cp "$AT/p/logs/f" "$AT/p/out" >"$W/said" 2>&1
status=$?
if before 5.12; then
	[ $status != 0 ] && grep -q 'Linux 5.12' "$W/said" && grep -q 'refused --results' "$W/doctor" || bug "--results isn't refused plainly: $(cat "$W/said")"
else
	[ $status = 0 ] && cmp "$OUT/results/f" "$DATA/p/logs/f" || bug "--results: $(cat "$W/said")"
fi

background job "echo 2 >>p/logs/f; echo 2 >>p/twin; $GATE; cat p/logs/f p/logs/f p/other p/other >\$OUT/read" >"$W/said" 2>&1
running=$!
at_gate_or_gone() { [ -e "$OUT/waiting" ] || gone $running; }
must within $LIMIT at_gate_or_gone
control || { forget overlay noatime && forget fuse ro; }
open_gate
wait $running || bug "--writable: $(cat "$W/said")"
[ "$(xargs <"$OUT/read")" = "1 2 1 2 1 2 1 2" ] || bug "the job read: $(xargs <"$OUT/read")"
[ "$(xargs <"$KEPT/p/logs/f")" = "1 2" ] || bug "the job's write wasn't kept"
held "results and layers are as documented"
