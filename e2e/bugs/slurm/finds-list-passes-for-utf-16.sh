#!/bin/bash
# warming.md takes a list as from `find -print0`. One in which "." isn't first, as with -depth or `sort -rz`, is refused
# as UTF-16, and nothing of it is warmed. Breaks the manual's word on lists.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir "$DATA/train"
echo data | tee "$DATA"/train/shard-{1..3} >/dev/null
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1

order=-depth
control && order=-true
(cd "$DATA" && find . $order -print0) >"$W/list"
on worker-0 warm --from "$W/list" >"$W/said" 2>&1 || bug "the list was refused: $(cat "$W/said")"
held "$(cat "$W/said")"
