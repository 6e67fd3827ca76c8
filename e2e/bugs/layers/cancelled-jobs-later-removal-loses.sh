#!/bin/bash
# Two tasks of an array share DIR, and are cancelled. The first then writes a kept file and ends. Seconds later the second removes
# that file. In the control they aren't cancelled.
# Promise (writable.md): of two jobs that change a file, "the later to end wins".
# Cause: endFor in layer/history.go dates a cancelled job's write by its ctime, but its removal by the cancellation.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=60'
must job 'echo 0 >p/resume' --pin trial
cat >"$OUT/task" <<-'END'
	#!/bin/bash
	n=$SLURM_ARRAY_TASK_ID
	trap '' TERM
	touch "$OUT/ready$n"
	until [ -e "$OUT/go$n" ]; do sleep 0.1; done
	if [ "$n" = 1 ]; then echo 1 >"$AT/p/resume"; else rm "$AT/p/resume"; fi && touch "$OUT/done$n"
END
id=$(ada sbatch --parsable --array=1-2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB task)
must within 40 test -e "$OUT/ready1" -a -e "$OUT/ready2"
control || must ada scancel "$id"
sleep 3 # Slurm's times have whole seconds.
touch "$OUT/go1"
must within 40 grep -qx 1 "$KEPT/p/resume"
sleep 3
touch "$OUT/go2"
must within 60 over "$id"
must test -e "$OUT/done2"
found=$(job 'ls p' --pin trial) || broken "the next job failed"
[ -z "$found" ] || bug "the second task removed the file and ended last, and the next job finds it"
held "the later removal was kept"
