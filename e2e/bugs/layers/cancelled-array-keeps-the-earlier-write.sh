#!/bin/bash
# Two tasks of an array share DIR, and are cancelled. Each takes some of Slurm's default 30 s to write a checkpoint, and notes it
# in one file. The later to end must win. In the control they only get the signal.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=30'
cat >"$OUT/task" <<-'END'
	#!/bin/bash
	n=$SLURM_ARRAY_TASK_ID
	trap 'trap "" TERM; sleep $((9 + 3 * n)); echo $n >$AT/p/latest; touch $OUT/wrote$n; exit' TERM
	touch "$OUT/ready$n"
	while :; do sleep 0.1; done
END
id=$(ada sbatch --parsable --array=1-2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB task)
must within 40 test -e "$OUT/ready1" -a -e "$OUT/ready2"
sleep 2 # Within the second of their starts, the later to start wins.
if control; then
	for n in 1 2; do must ada scancel --batch --signal=TERM "${id}_$n"; done
else
	must ada scancel "$id"
fi
must within 60 over "$id"
must test -e "$OUT/wrote2"
[ "$(cat "$KEPT/p/latest")" = 2 ] || bug "DIR has the earlier task's file, and the layers are: $(as 0 farsnap layers | tail -n 1)"
no_layers || bug "the later task was copied first, and the earlier one, which should yield, stays unsaved"
held "DIR has the later task's file"
