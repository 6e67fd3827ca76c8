#!/bin/bash
# A job's script makes out, and runs a step. It then closes out with chmod 700 and puts a result there. The other node then runs mkdir -p out for its log.
# In the control there is no step between the mkdir and the chmod.
# Promise (writable.md): "No copy is open to a user whom its original keeps out", and "A directory that both have made stays closed to those whom either keeps out".
# Cause: once a step has saved the directory its chmod is only Restyled. In layer/restyle.go, winsStyle lets that lose to the later mkdir, and closesLater skips it.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
step='srun true'
! control || step=true
echo 'cd "$AT/p"; mkdir -p out; echo log >out/log' >"$OUT/task"
echo "mkdir \$AT/p/out; $step; chmod 700 \$AT/p/out; echo secret >\$AT/p/out/result; sleep 1; srun -N1 -w worker-1 sh -e task" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
must test -e "$KEPT/p/out/result"
chmod 755 "$KEPT"
! as $BOB grep -qs secret "$KEPT/p/out/result" || bug "bob reads the result: the job gave out 700, and DIR has $(stat -c %a "$KEPT/p/out")"
held "out stayed closed"
