#!/bin/bash
# On a job's second node, one step writes a result over the snapshot's file, and the next closes it. The script, which sees only the
# snapshot's, then runs `chmod u+x`. In the control one step writes and closes.
# Promise (writable.md): a chmod doesn't widen "a mode that their writer chose".
# Cause: restyle in layer/restyle.go takes any chmod of this job since the write for its own, even the writing node's.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
install -m 644 -o $ADA -g $ADA /dev/null "$DATA/p/result"
site
slurm
must ada mkdir -m 755 "$KEPT"
echo "echo secret >\$AT/p/result; $(! control || echo 'chmod 600 $AT/p/result')" >"$OUT/task"
steps='srun -N1 -w worker-1 sh -e task && srun -N1 -w worker-1 chmod 600 $AT/p/result && chmod u+x $AT/p/result'
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "$steps")
must within 90 in_state "$id" COMPLETED
! as $BOB grep -s secret "$KEPT/p/result" || bug "its writer chose 600, the copy has $(stat -c %a "$KEPT/p/result"), and bob reads it"
held "the result stays closed"
