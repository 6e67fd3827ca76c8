#!/bin/bash
# Times `farsnap keep` on a lab with a btrfs source: $DIRS (1000) directories of $FILES (2000) tiny files.
# It needs root, btrfs-progs and jq, and about 4 GB of disk.
#
#   bench/keep.sh FARSNAP
set -euo pipefail
farsnap=$1 dirs=${DIRS:-1000} files=${FILES:-2000}
scratch=$(mktemp -d)
lab=$scratch/lab tree=$scratch/fs/tree
trap '"$farsnap" lab down "$lab" >/dev/null; umount "$scratch/fs"; rm -rf "${scratch:?}"' EXIT
truncate -s 8G "$scratch/image"
mkfs.btrfs -q -m single "$scratch/image" >/dev/null
mkdir "$scratch/fs"
mount -o loop "$scratch/image" "$scratch/fs"
btrfs -q subvolume create "$tree"
# shellcheck disable=SC2016
seq "$dirs" | xargs -P "$(nproc)" -I{} sh -c 'mkdir -p "$1/big/$2" && seq -f "$2 %g" "$3" | split -l1 -a4 - "$1/big/$2/"' sh "$tree" {} "$files"
mkdir "$tree/small"
seq 100 | split -l1 - "$tree/small/"
"$farsnap" lab up "$lab" --source "btrfs:$tree" --catalogs 1 --interval 100h >/dev/null 2>&1

keep() { "$farsnap" --config "$lab/worker-0.toml" keep "$@"; }
leader=/proc/$(awk '{print $1}' "$lab/run/catalog-0.pid")
ticks() { awk '{print $14 + $15}' "$leader/stat"; }
timed() {
  local name=$1 began=$EPOCHREALTIME before
  shift
  before=$(ticks)
  "$@" --json | jq -r --arg name "$name" '"\($name): \(.rules | length) rules, \([.rules[].files] | add) files"' | tr '\n' ' '
  awk -v wall="$(jq -n "$EPOCHREALTIME - $began")" -v cpu="$(($(ticks) - before))" \
    '/^RssAnon/ {printf "%.2f s; the leader took %.2f s of CPU, and has %d MB\n", wall, cpu / 100, $2 / 1000}' "$leader/status"
}
diffs() {
  for _ in 1 2 3; do
    for dir in $(shuf -i "1-$dirs" -n 10); do echo "$RANDOM" >>"$tree/big/$dir/aaaa"; done
    "$farsnap" --config "$lab/source.toml" snapshot --wait >/dev/null
    timed "  10 changed files, from their snapshot's arrival" keep --list --wait
  done
}

timed "100 files, cold" keep small --wait
timed "All, until accepted" keep big
timed "All, until hydrated" keep --list --wait
diffs
timed "Its removal" keep --remove big
timed "A glob, hydrated" keep 'big/**/*a' --wait
diffs
timed "Its removal" keep --remove 'big/**/*a'
(cd "$tree" && find big -type f | shuf -n 100000) >"$scratch/list"
timed "A list, hydrated" keep --from "$scratch/list" --wait
diffs
timed "Its removal" keep --remove --from "$scratch/list"
mapfile -t each < <(seq -f big/%g "$dirs")
timed "A rule for each directory, hydrated" keep "${each[@]}" --wait
diffs
timed "One more rule" keep small/aa --wait
