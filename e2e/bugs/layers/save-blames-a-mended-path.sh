#!/bin/bash
# A Slurm job's DIR is reached through a link, and its disk turns read-only, so the layer stays unsaved. The user points the link at an empty disk, and runs
# `layers save` as told. That fails again, and calls the given path read-only, which it no longer is. In the control DIR is first copied to the new disk.
# Promise (the job's message): "mend that and run `farsnap layers save`". It holds if the save works, or if its message names the directory that it tried.
. "$(dirname "$0")/slurm.bash"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
slurm
disk "$OUT/disk" 32M
install -d -o $ADA -g $ADA "$OUT/disk" "$OUT/spare"
must ada ln -s disk home
first=$(submit -w worker-0 --farsnap-pin=trial --farsnap-writable="$OUT/home/kept" --farsnap-writable-size=64MiB "echo 100 >\$AT/p/epoch; $GATE")
at_gate
must mount -o remount,ro "$OUT/disk"
open_gate
must within 60 over "$first"
must in_state "$first" FAILED
id=$(as 0 farsnap layers --json | jq -er '.[0].id') || broken "no layer is unsaved"
! control || must cp -a "$OUT/disk/kept" "$OUT/spare/"
must ada ln -sfn spare home
must ada mkdir -p home/kept
if answer=$(ada farsnap layers save "$id" 2>&1); then
	must grep -qx 100 "$OUT/home/kept/p/epoch"
	held "the layer is saved"
fi
[[ $answer == *"$OUT/disk/kept"* ]] || bug "home/kept is writable, but: ${answer//$OUT\//}"
held "the message names the directory that was tried"
