#!/bin/bash
# No fault. A step of a two-node job ends, and its copy waits for DIR, as behind any long copy. Meanwhile the script makes out/status. A step on the other node later
# rewrites that, and the script writes its logs. In the control the script makes it after the copy.
# Promise (writable.md): "Of two nodes that write one file, the later write wins". No listed cause of "nothing tells which came later" applies.
# Cause: witness.note records a mkdir as span{}, so forget drops it after a copy whose survey came before that mkdir.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
echo 'cd "$AT/p"; mkdir -p out; echo done >out/status' >"$OUT/task"
make='mkdir out; echo started >out/status' during=true after=true
if control; then after=$make; else during=$make; fi
cat >"$OUT/script" <<-END
	cd \$AT/p; touch \$OUT/started; until [ -e \$OUT/locked ]; do sleep 0.1; done
	srun -N1 -w worker-0 touch checkpoint &
	$GATE
	$during; sleep 1; touch \$OUT/made; wait; $after
	sleep 1; srun -D \$OUT -N1 -w worker-1 sh -e task
	echo bye | tee log >out/log
END
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB 'sh -e script')
must within 60 test -e "$OUT/started"
lock=$KEPT/.farsnap-layer/lock
background flock -s "$lock" sh -c "touch $OUT/locked; until [ -e $OUT/made ]; do sleep 0.1; done" # as a job that copies DIR in
must within 60 grep -q -- "-> FLOCK.*:$(stat -c %i "$lock") " /proc/locks
open_gate
must within 90 over "$id"
in_state "$id" COMPLETED || bug "the job is $(state "$id"): $(log "$id" | grep -m 1 farsnap:)"
must grep -qx 'done' "$KEPT/p/out/status"
held "the later write won"
