#!/bin/bash
# A job's script makes out/model, and a step on its second node then writes the trained one. The job is cancelled, and its trap runs
# chmod on the directory alone. The control leaves the chmod out.
# Promise (writable.md): "Of two nodes that write one file, the later write wins", and "a `chmod` takes nothing of another's contents".
# Cause: dateRenames in layer/save.go takes a new directory's chmod for a rename, and gives all files below it that time.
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
	finish() {
		trap '' TERM
		sleep 4 # The copy of a script that ends at once is a step's.
		[ -e "$OUT/control" ] || chmod g+w "$AT/p/out"
		touch "$OUT/finished"
		exit
	}
	trap finish TERM
	mkdir -p "$AT/p/out" && echo initial >"$AT/p/out/model" || exit
	srun -N1 -w worker-1 sh -ec 'mkdir -p $AT/p/out; echo trained >$AT/p/out/model' && touch "$OUT/ready"
	while :; do sleep 0.1; done
END
id=$(ada sbatch --parsable -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB task)
must within 90 test -e "$OUT/ready"
must within 30 grep -qx trained "$KEPT/p/out/model"
sleep 2 # Slurm's times have whole seconds.
must ada scancel "$id"
must within 90 over "$id"
must test -e "$OUT/finished"
must within 60 no_layers
NODE=1 must within 60 no_layers
found=$(job 'cat p/out/model' --pin trial) || broken "the next job failed"
[ "$found" = trained ] || bug "a step had saved the trained model, which was the last write, and the next job finds '$found'"
held "the later write was kept"
