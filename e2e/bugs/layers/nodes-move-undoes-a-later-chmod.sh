#!/bin/bash
# A job's script makes out/a. Another node then makes it too, and closes it with chmod 700. The script then moves one of the snapshot's
# files into it (a touch of out/a does the same). In the control it copies that file.
# Promise (writable.md): "No copy is open to a user whom its original keeps out", and of two nodes' changes the later wins.
# Cause: a directory in a new one gives no event of its own at its mkdir, so note in layer/witness.go takes its first, here overlayfs's "impure" mark, for a chmod.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
echo input >"$DATA/p/f" && chown $ADA:$ADA "$DATA/p/f"
site
slurm
verb='mv'
! control || verb='cp'
echo 'cd "$AT/p"; mkdir -p out/a; chmod 700 out/a' >"$OUT/task"
echo "cd \$AT/p; mkdir -p out/a; sleep 2; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 2; $verb f out/a/" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
mode=$(stat -c %a "$KEPT/p/out/a")
[ "$mode" = 700 ] || bug "the job's only chmod gave out/a 700, and DIR has $mode"
held "the chmod was kept"
