#!/bin/bash
# A rule on a link such as envs/current follows it in the newest snapshot (KEEP2). A user's ~/env leads to that link in a mount. `keep ~/env` makes a rule
# for where it led in the mount's old snapshot, and `--wait` exits with 0 while the current release is cold. The control names the link in the mount itself.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
for release in v1 v2; do
	mkdir -p "$DATA/envs/$release"
	head -c 1M /dev/urandom >"$DATA/envs/$release/lib"
done
ln -s v1 "$DATA/envs/current"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must view tree 0
ln -s "$W/tree/envs/current" "$W/env"
ln -sfn v2 "$DATA/envs/current"
must snap >/dev/null
must on worker-0 keep --wait --name env "$W/$(control && echo tree/envs/current || echo env)" >/dev/null
missing=$(on worker-0 estimate --json /envs/current | jq .missing_bytes)
[ "$missing" = 0 ] || bug "the rule is kept, but $missing bytes of envs/current are cold"
held "the rule follows the link"
