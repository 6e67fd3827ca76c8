#!/bin/bash
# An agent stalls for half a second. Meanwhile the script of a two-node job writes a draft there, a step on the other node writes the result, and the script runs chmod.
# The control has no stall.
# Promise (writable.md): "a `chmod` takes nothing of another's contents".
# Cause: witness.note takes an event that is up to a second late for a moment, at its arrival, where it knows only a span.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
cat >"$OUT/task" <<-'END'
	mkdir "$AT/p/out"; touch ready; until [ -e drafted ]; do sleep 0.01; done
	sleep 0.05; echo result >"$AT/p/out/f"; touch written
END
cat >"$OUT/script" <<-'END'
	mkdir "$AT/p/out"; cd "$AT/p/out"; umask 022
	srun -D "$OUT" -N1 -w worker-1 sh -e task &
	until [ -e "$OUT/go" ]; do sleep 0.01; done
	echo draft >f; touch "$OUT/drafted"; until [ -e "$OUT/written" ]; do sleep 0.01; done
	sleep 0.05; chmod g+w f; touch "$OUT/changed"; wait
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'sh -e script')
must within 60 test -e "$OUT/ready"
agent=$(pid worker-0)
control || must kill -STOP "$agent"
open_gate
for _ in {1..25}; do [ -e "$OUT/changed" ] || sleep 0.02; done
kill -CONT "$agent"
control || must test -e "$OUT/changed"
must within 90 over "$id"
control || in_state "$id" COMPLETED || { said "$id" "nothing tells which came later" && ! no_layers && grep -qx result "$KEPT/p/out/f" && held "the job failed, its layer stays, and DIR has the result"; }
must in_state "$id" COMPLETED
found=$(job 'cat p/out/f' --pin trial) || broken "the next job failed"
[ "$found" = result ] || bug "the job is COMPLETED, and the next job finds: $found"
held "the later write won"
