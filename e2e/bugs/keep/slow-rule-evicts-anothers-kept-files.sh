#!/bin/bash
# Kept files are never evicted, and no user hurts another. Root keeps `env` and the link `current`, which has led to two earlier
# versions. A user keeps a list of globs, which takes minutes to match. Meanwhile the earlier versions count as kept again, so
# a job's reads make the stores evict `env`. In the control the user's list has plain names.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1500M
fill "$DATA/env" 10 1M
for version in 1 2 3; do fill "$DATA/v$version" 15 4M; done
head -c 200M /dev/urandom >"$DATA/shard"
ln -s v1 "$DATA/current"
mkdir "$DATA/samples" && (cd "$DATA/samples" && seq -f '%g.json' 40000 | xargs touch)
seq -f "samples/%g.$(control && echo json || echo '*')" 10000 >"$W/list"
up --source "btrfs:$DATA" --store-capacity 256MB --stores 2 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must on worker-0 keep --wait current >/dev/null
for version in 2 3; do
	ln -sfn v$version "$DATA/current" && must snap >/dev/null
	must on worker-0 keep --list --wait >/dev/null
done

LIMIT=170 background as 1001 worker-0 keep --name samples --from "$W/list" >/dev/null 2>&1
within 150 eval '[ -n "$(state_of samples)" ]' || broken "the user's rule wasn't made"
must on worker-0 run --at "$W/at" -- cmp "$W/at/shard" "$DATA/shard"
cold=$(missing env) && [ -n "$cold" ] || broken "estimate"
[ "$cold" = 0 ] || bug "while the user's rule was $(state_of samples), $cold bytes of the kept env were evicted. $(on worker-0 keep --list | grep ^All)"
held "the kept files stayed"
