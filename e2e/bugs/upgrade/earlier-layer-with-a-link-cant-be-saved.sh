#!/bin/bash
# An unsaved layer can be saved after the upgrade (CHANGELOG.md), once DIR has room (writable.md). Under ca881442 a copy fails after a
# symbolic link. Nobody touches DIR, yet the new `layers save` says that it "has changed since", and the layer stays unsaved.
# Cause: a format 1 layer's end is taken from its baseline's time (layer/record.go), which is the job's start, and the copied link has
# the time of the copy. So hasNewer (layer/receive.go) takes the job's own link for another's. In the control the job makes a file instead.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release ca881442 "${FARSNAP_OLD:-}"
btrfs_source 500M
echo input >"$DATA/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 2 --rtt 2ms
disk "$W/home" 40M
must fallocate -l 20M "$W/home/filler"
make='ln -s model best'
! control || make='echo model >best'
! job 0 --writable="$W/home/kept" --writable-size 64MiB -- sh -c "cd $W/at && $make && head -c 15M /dev/urandom >model && sleep 2" 2>/dev/null ||
	broken "the copy didn't fail"
must stat "$W/home/kept/best" >/dev/null
rm "$W/home/filler"

upgrade && each start all && must on worker-0 wait >/dev/null
layer=$(on worker-0 layers --json | jq -er '.[0].id') || broken "no layer is unsaved"
on worker-0 layers save "$layer" >"$W/said" 2>&1 || bug "nobody has touched DIR, but: $(last_said)"
held "the layer is saved"
