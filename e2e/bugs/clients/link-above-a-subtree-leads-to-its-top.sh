#!/bin/bash
# A pinned subtree has an absolute link to a directory above it. `warm` takes that for a link to the subtree's own top, so it
# fetches another file than the one named, and exits 0. Breaks WARM1.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/projects/vision"
head -c 200000 /dev/urandom >"$DATA/projects/model" && head -c 100 /dev/urandom >"$DATA/projects/vision/model"
ln -s "$DATA/projects" "$DATA/projects/vision/common"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
subtree=(--subtree projects/vision)
! control || subtree=()
must on worker-0 pin trial "${subtree[@]}" >/dev/null
must on worker-0 estimate --pin trial projects/vision/model >/dev/null

if ! on worker-0 warm --pin trial --json projects/vision/common/model >"$W/warm" 2>"$W/said"; then
	! control || broken "warm failed"
	held "warm said: $(cat "$W/said")"
fi
[ "$(jq .bytes "$W/warm")" = 200000 ] || bug "for a file of 200000 bytes, warm fetched one of $(jq .bytes "$W/warm") and exited 0"
held "warm fetched the file that was named"
