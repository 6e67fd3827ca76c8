#!/bin/bash
# The next job starts with a job's writes, and without what it removed (LAYER3, LAYER10). A Slurm step's copy fills DIR's disk midway, so the job is ended.
# Its script removes its scratch files, and the last copy succeeds. DIR counts as whole, but has those files, and the next job gets them.
# In the control the disk has room for the first copy.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
disk "$W/home" "$(control && echo 100M || echo 16M)"
chown $ADA "$W/home"
KEPT=$W/home/kept
must ada farsnap pin work >/dev/null
id=$(submit --farsnap-pin=work --farsnap-writable="$KEPT" --farsnap-writable-size=100MiB 'cd $AT/p; trap "" TERM
	srun sh -c "echo locked >a.lock; head -c 30M /dev/urandom >b.scratch; echo 42 >result; touch ../../out/wrote" &
	until [ -e ../../out/wrote ] && [ -e ../../home/kept/p/a.lock ]; do sleep 0.05; done; sleep 0.5
	rm a.lock b.scratch && echo removed; wait')
must within 40 over "$id"
said "$id" removed || broken "the job didn't remove its files: $(log "$id")"
within 10 no_layers || held "the layer stays unsaved"
next=$(job 'ls p' --pin work 2>&1) || held "the next job is refused: $next"
[ "$next" = result ] || bug "the job removed all but its result, and its layer counts as saved, but the next job has:" $next
held "the next job has only the result"
