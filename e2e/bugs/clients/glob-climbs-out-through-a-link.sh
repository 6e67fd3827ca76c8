#!/bin/bash
# A data set has a link to a directory above it. `warm 'data/train/**/*.tar'` fetches every such file below that directory, though
# a job's glob finds only the set's own. Breaks WARM1. In the control there is no link.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/data/train/2026" "$DATA/others/archive"
for i in 1 2 3; do head -c 100000 /dev/urandom >"$DATA/data/train/2026/$i.tar"; done
for i in $(seq 20); do head -c 1M /dev/urandom >"$DATA/others/archive/$i.tar"; done
control || ln -s ../.. "$DATA/data/train/root"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
[ "$(on worker-0 run --at "$W/at" -- bash -O globstar -c "ls $W/at/data/train/**/*.tar | wc -l")" = 3 ] || broken "a job's glob doesn't find 3 shards"

must on worker-0 warm --json 'data/train/**/*.tar' >"$W/warm"
got="for 3 shards, warm gave $(jq -c '{files, bytes}' "$W/warm")"
jq -e '.files == 3' "$W/warm" >/dev/null || bug "$got"
held "$got"
