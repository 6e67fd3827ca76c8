#!/bin/bash
# One line of `warm --from` has bad braces after a glob. The command ends there, and warms none of the good lines. Breaks WARM6:
# a bad line is reported and left out. In the control the braces follow a plain name.
. "$(dirname "$0")/../lib.sh"
btrfs_source
for dir in first last; do mkdir "$DATA/$dir" && head -c 100000 /dev/urandom >"$DATA/$dir/shard"; done
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
bad='*/{,sub}/shard'
! control || bad='first/{,sub}/shard'
printf '%s\n' first/shard "$bad" last/shard >"$W/list"
said=$(on worker-0 warm --from "$W/list" 2>&1)
missing=$(on worker-0 estimate --json / | jq -e .missing_bytes) || broken "estimate"
[ "$missing" = 0 ] || bug "$missing bytes of the good lines stayed cold: $said"
held "the good lines were warmed"
