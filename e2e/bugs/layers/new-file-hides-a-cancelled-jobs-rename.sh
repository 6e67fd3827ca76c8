#!/bin/bash
# Two tasks of an array share DIR, and are cancelled. The first then writes the directory `latest` and ends. Seconds later the second
# renames a directory that it had prepared to `latest`, and adds a file to it. In the control it adds that before the rename.
# Promise (writable.md): of two jobs that change a file, "the later to end wins".
# Cause: dateRenames in layer/save.go knows a rename only while the directory's ctime differs from its mtime.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm $'PrologFlags=Alloc\nKillWait=60'
! control || touch "$OUT/control"
cat >"$OUT/task" <<-'END'
	#!/bin/bash
	n=$SLURM_ARRAY_TASK_ID
	cd "$AT/p" && mkdir "new$n" && echo "$n" >"new$n/weights" || exit
	finish() {
		trap '' TERM
		until [ "$n" = 1 ] || [ -e "$OUT/go" ]; do sleep 0.1; done
		[ "$n" = 2 ] || echo 1 >new1/weights
		[ ! -e "$OUT/control" ] || echo "$n" >"new$n/epoch"
		mv "new$n" latest && echo "$n" >latest/epoch && touch "$OUT/wrote$n"
		exit
	}
	trap finish TERM
	touch "$OUT/ready$n"
	while :; do sleep 0.1; done
END
id=$(ada sbatch --parsable --array=1-2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB task)
must within 40 test -e "$OUT/ready1" -a -e "$OUT/ready2"
sleep 2 # Slurm's times have whole seconds.
must ada scancel "$id"
must within 40 test -e "$KEPT/p/latest/weights"
sleep 2
open_gate
must within 60 over "$id"
must test -e "$OUT/wrote2"
found=$(job 'cd p/latest; grep . epoch weights' --pin trial | xargs)
[ "$found" = "epoch:2 weights:2" ] || bug "the second task renamed and ended last, and the next job finds $found"
held "the later task's checkpoint was kept"
