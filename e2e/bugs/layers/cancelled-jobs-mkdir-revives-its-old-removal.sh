#!/bin/bash
# A job removes the kept directory out, and runs on. Its replacement starts, and then the first is cancelled. The replacement writes out/model and ends.
# The cancelled job, within KillWait, then makes out for its log. In the control it doesn't.
# Promise (writable.md): "the later to end wins", "A cancelled job ends at its cancellation, and what it changes after that counts from when it does".
# Cause: dateRemoval in layer/order.go dates what a replaced directory had by the mkdir of the new one, which is only an upper bound.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=60'
must job 'mkdir p/out; echo old >p/out/model' --pin trial
last='mkdir -p out; echo cancelled >out/log'
! control || last=true
cat >"$OUT/first" <<-END
	trap '' TERM
	cd \$AT/p; rm -r out
	$GATE
	$last
END
flags=(--farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
a=$(submit -w worker-0 "${flags[@]}" 'exec sh first')
at_gate
b=$(submit -w worker-1 "${flags[@]}" 'touch started; until [ -e finish ]; do sleep 0.1; done; mkdir -p $AT/p/out; echo result >$AT/p/out/model')
must within 60 test -e "$OUT/started"
sleep 2
must ada scancel "$a"
sleep 3 # Slurm's times have whole seconds.
touch "$OUT/finish"
must within 30 in_state "$b" COMPLETED
must grep -qx result "$KEPT/p/out/model"
open_gate
must within 60 over "$a"
found=$(job 'cat p/out/model 2>&1 || true' --pin trial) || broken "the next job failed"
[ "$found" = result ] || bug "a job that ended after the other's cancellation is COMPLETED, and the next job finds: $found"
held "the result stays"
