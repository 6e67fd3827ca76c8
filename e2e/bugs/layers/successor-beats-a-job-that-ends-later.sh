#!/bin/bash
# Of two jobs that change one file, the later to end wins (LAYER6). A Slurm job's step writes a file, which is copied to DIR. A second job
# starts with that copy, overwrites it and ends. The Slurm job ends last, and loses. In the control the second job starts before the step.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
# start NAME [srun]: a job writes its name to the file, and ends once there is $OUT/NAME.end.
start() {
	submit --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB \
		"${2:-} sh -c 'echo $1 >\$AT/p/result' && touch $1.wrote; until [ -e $1.end ]; do sleep 0.1; done" >"$W/$1"
	must within 120 test -e "$OUT/$1.wrote"
}
! control || start earlier
start later srun
control || start earlier
for name in earlier later; do
	touch "$OUT/$name.end"
	must within 120 in_state "$(cat "$W/$name")" COMPLETED
done
[ "$(cat "$KEPT/p/result")" = later ] || bug "DIR has the file of the job that ended first"
held "the later job to end won"
