#!/bin/bash
# A Slurm job's DIR is reached through a link, and its disk turns read-only, so the layer stays unsaved. DIR is copied to another disk, and the link
# is pointed there. The next job on that worker gives the same path, is let in, and lacks those writes. In the control the first disk is mended.
# Promise (writable.md): while a layer is unsaved, "jobs there are refused that DIR".
# Cause: the agent got only the path without links, so awaitEarlier in layer/end.go couldn't compare the given ones.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
disk "$OUT/disk" 32M
install -d -o $ADA -g $ADA "$OUT/disk" "$OUT/spare"
ln -s disk "$OUT/home"
slurm
KEPT=$OUT/home/kept
flags=(-w worker-0 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB)
first=$(submit "${flags[@]}" "echo 100 >\$AT/p/epoch; $GATE")
at_gate
must mount -o remount,ro "$OUT/disk"
open_gate
must within 60 over "$first"
must in_state "$first" FAILED
! no_layers || broken "no layer is unsaved"
if control; then
	must mount -o remount,rw "$OUT/disk"
else
	must cp -a "$OUT/disk/kept" "$OUT/spare/"
	must ln -sfn spare "$OUT/home"
fi
second=$(submit "${flags[@]}" 'echo "resumed from $(cat $AT/p/epoch || echo 0)"')
must within 60 over "$second"
! said "$second" "farsnap layers save" || held "the next job is refused"
must in_state "$second" COMPLETED
said "$second" "resumed from 100" || bug "the first job had reached epoch 100 and is unsaved; the next, with the same DIR, $(log "$second" | tail -n 1) and is COMPLETED"
held "the next job resumed from epoch 100"
