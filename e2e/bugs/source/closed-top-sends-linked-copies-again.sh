#!/bin/bash
# A copy of what the stores have doesn't cross again if everybody who can enter the tree may read both (LINK6, LINK7). The top is open to one group,
# and two environments are hard links into two package caches, as conda and uv make them. In the control the top is open to all.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
for user in a b; do mkdir -p "$DATA/$user/cache"; done
for i in {1..20}; do fill "$DATA/a/cache/$i" 1M; done
must cp --reflink=never "$DATA"/a/cache/* "$DATA/b/cache"
for user in a b; do must cp -al "$DATA/$user/cache" "$DATA/$user/env"; done
control || chmod 750 "$DATA"
small_up --source "btrfs:$DATA"
must view job 0
for user in a b; do must diff -r "$W/job/$user/env" "$DATA/$user/env"; done
referred=$(on source status --json | jq -e '[.. | .referred_bytes? | numbers] | max // 0') || broken status
[ "$referred" -ge $((18 << 20)) ] || bug "only $referred of the second environment's 20 MiB were spared"
held "$referred bytes were spared"
