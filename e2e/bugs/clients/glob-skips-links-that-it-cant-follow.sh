#!/bin/bash
# Half of a data set's shards lie behind an absolute link, which works where jobs see the tree. `warm 'train/**/*.tar'` can't follow it,
# but counts nothing, warns of nothing and exits 0. Breaks WARM11. In the control the glob is 'train/*/*.tar', which counts the link.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/train/2025" "$DATA/new"
for i in 1 2 3; do head -c 100000 /dev/urandom | tee "$DATA/train/2025/$i.tar" >"$DATA/new/$i.tar"; done
ln -s "$W/at/new" "$DATA/train/2026"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
glob='train/**/*.tar'
! control || glob='train/*/*.tar'
[ "$(on worker-0 run --at "$W/at" -- bash -O globstar -c "ls $W/at/$glob | wc -l")" = 6 ] || broken "a job's glob doesn't find 6 shards"

must on worker-0 warm --json "$glob" >"$W/warm" 2>"$W/said"
got="of 6 shards, warm gave $(jq -c '{files, unfollowed_links}' "$W/warm"), status 0 and $(wc -l <"$W/said") warnings"
jq -e '.files == 6 or .unfollowed_links > 0' "$W/warm" >/dev/null || bug "$got"
held "$got"
