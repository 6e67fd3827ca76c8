#!/bin/bash
# A script moves a saved directory aside, lets another node put a file at its path, and moves it back. Its empty subdirectory is lost. In the control it copies it back.
# Promise (writable.md): "Moving a file or its directory to a path, even back, counts as a write".
# Cause: dateFound in layer/order.go gives movedBack only to what is no directory.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
verb='mv'
! control || verb='cp -r'
echo 'echo failed >"$AT/p/out"' >"$OUT/task"
echo "cd \$AT/p; mkdir -p out/tmp; echo good >out/model; srun true; mv out out.bak; srun -D \$OUT -N1 -w worker-1 sh -e task; sleep 1; $verb out.bak out" >"$OUT/script"
id=$(submit -N2 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "sh -e script")
must within 90 over "$id"
must in_state "$id" COMPLETED
[ -d "$KEPT/p/out/tmp" ] || bug "the job put out/tmp back last, and is COMPLETED; DIR has only: $(cd "$KEPT" && find p -printf "%p ")"
held "the directory is whole"
