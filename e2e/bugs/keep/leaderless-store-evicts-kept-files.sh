#!/bin/bash
# Kept files are never evicted. Root keeps `env` and the link `current`, which has led to two earlier versions. Both
# rules fit well. The catalog node goes down while a job reads one large file. The stores take the earlier versions for
# kept, and evict `env` in their place. The control leaves the catalog node up.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1500M
fill "$DATA/env" 10 1M
for version in 1 2 3; do fill "$DATA/v$version" 15 4M; done
head -c 200M /dev/urandom >"$DATA/shard"
ln -s v1 "$DATA/current"
up --source "btrfs:$DATA" --store-capacity 256MB --stores 2 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must on worker-0 keep --wait current >/dev/null
for version in 2 3; do
	ln -sfn v$version "$DATA/current" && must snap >/dev/null
	must on worker-0 keep --list --wait >/dev/null
done
room=$(on worker-0 keep --list | tail -n 1)
must view job 0
exec 3<"$W/job/shard"

control || must lab kill catalog-0
timeout -s KILL 100 cmp - "$DATA/shard" <&3 || broken "the job's read"
exec 3<&-
must lab link cut # So that nothing is fetched again before it is counted.
control || must lab start catalog-0
cold=$(missing env) && [ -n "$cold" ] || broken "estimate"
[ "$cold" = 0 ] || bug "$cold bytes of the kept env were evicted, while $((62914560 - $(missing v2))) of v2, which no rule has, stayed. $room"
held "the kept files stayed"
