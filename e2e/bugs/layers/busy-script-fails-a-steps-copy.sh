#!/bin/bash
# No fault. The script of a two-node job makes out/status, and a step on the other node later rewrites that. A step then ends on the first node, while
# the script keeps making scratch files in out and beside it. In the control it makes none.
# Promise (writable.md): "Of two nodes that write one file, the later write wins". No listed cause of "nothing tells which came later" applies.
# Cause: the testimony ends before the survey begins, so testimony.narrow takes a directory with a later ctime for one that may have been renamed.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir -p out; echo done >out/status' >"$OUT/task"
busy='touch scratch out/scratch; rm scratch out/scratch'
! control || busy=true
cat >"$OUT/script" <<-END
	cd \$AT/p; mkdir out; echo started >out/status
	sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task
	until [ -e \$OUT/enough ]; do $busy; done &
	srun -N1 -w worker-0 true || status=1
	touch \$OUT/enough; wait; exit \${status:-0}
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'sh -e script')
must within 90 over "$id"
in_state "$id" COMPLETED || bug "the job is $(state "$id"): $(log "$id" | grep -m 1 farsnap:)"
must grep -qx 'done' "$KEPT/p/out/status"
held "the later write won"
