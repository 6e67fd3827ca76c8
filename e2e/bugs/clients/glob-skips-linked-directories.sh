#!/bin/bash
# Half of a data set's shards lie in a directory that is a symbolic link. The manual's `warm 'data/train/**/*.tar'` leaves them
# cold, counts no link, warns of nothing and exits 0. Breaks WARM11.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/data/train/2025" "$DATA/data/new"
for i in 1 2 3; do head -c 100000 /dev/urandom | tee "$DATA/data/train/2025/$i.tar" >"$DATA/data/new/$i.tar"; done
if control; then mv "$DATA/data/new" "$DATA/data/train/2026"; else ln -s ../new "$DATA/data/train/2026"; fi
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
[ "$(on worker-0 run --at "$W/at" -- bash -O globstar -c "ls $W/at/data/train/**/*.tar | wc -l")" = 6 ] || broken "a job's glob doesn't find 6 shards"

must on worker-0 warm --json 'data/train/**/*.tar' >"$W/warm" 2>"$W/said"
got="of 6 shards, warm gave $(jq -c '{files, unfollowed_links}' "$W/warm"), status 0 and $(wc -l <"$W/said") warnings"
jq -e '.files == 6 or .unfollowed_links > 0' "$W/warm" >/dev/null || bug "$got"
held "$got"
