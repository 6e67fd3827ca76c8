#!/bin/bash
# A job has an old pin at the source's own path, and the newest snapshot of one subtree at its place in that. The subtree has an absolute link to a file outside it,
# which the job reads from the outer view. `warm` of a glob over the link leaves the file cold. The control has no inner view. BY=link gives a path through another link.
# Promise (WARM1, WARM5): "A path in a view means that view's snapshot".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/p" "$DATA/weights"
head -c 1M /dev/urandom | tee "$W/copy" >"$DATA/weights/base"
echo 1 >"$DATA/p/model.cfg"
ln -s "$DATA/weights/base" "$DATA/p/model.bin"
ln -s p "$DATA/latest"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
inner=("$FARSNAP" run --pin new --subtree p --at "$DATA/p" --)
! control || inner=()
job() { on worker-0 run --pin old --read-timeout 3s --at "$DATA" -- "${inner[@]}" "$@"; }
declare -A paths=([glob]='*/model.*' [link]=latest/model.bin [inner]='p/model.*')
said=$(job "$FARSNAP" warm "$DATA/${paths[${BY:-glob}]}" 2>&1) || bug "warm refused a file that the job can read: $said"
must lab kill source
job cmp "$DATA/p/model.bin" "$W/copy" || bug "warm exited 0, and the job's file is cold; it said: $said"
held "the file is hydrated"
