#!/bin/bash
# A Slurm job's DIR is in a home that is reached through a link. The home is read-only for a while, so the copy fails before it has begun, and
# the layer stays unsaved. A `run` on that worker gives the same path, is let in, and lacks those writes. In the control the path has no link.
# Promise (writable.md): while a layer is unsaved, "jobs there are refused that DIR".
# Cause: awaitEarlier in layer/end.go compares paths. `run` resolves the links in its own, and the plug-in doesn't.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
disk "$OUT/disk" 32M
chown $ADA "$OUT/disk"
ln -s disk "$OUT/home"
slurm
KEPT=$OUT/$(control && echo disk || echo home)/kept
id=$(submit -w worker-0 --farsnap-pin=trial --farsnap-writable="$KEPT" --farsnap-writable-size=64MiB "echo 100 >\$AT/p/epoch; $GATE")
at_gate
must mount -o remount,ro "$OUT/disk"
open_gate
must within 60 over "$id"
must mount -o remount,rw "$OUT/disk"
must in_state "$id" FAILED
! no_layers || broken "no layer is unsaved"
if ! said=$(job 'cat p/epoch 2>/dev/null || echo 0' --pin trial 2>&1); then
	[[ $said == *"farsnap layers save"* ]] || broken "$said"
	held "the next job is refused"
fi
[ "$said" = 100 ] || bug "the first job had reached epoch 100 and is unsaved; the next started from $said, and exited with 0"
held "the next job read $said"
