#!/bin/bash
# --from takes a list by lines or NULs (WARM4). `find . -name '*.tar' -printf '%h\0'` lists the directories that have shards, here "." twice.
# That is refused as UTF-16. The control has the same list by lines.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir -p "$DATA/vision/validation"
echo text | tee "$DATA"/vision/{1,2,validation/3}.tar >/dev/null
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
must view tree 0
said=$(cd "$W/tree/vision" && find . -name '*.tar' -printf "%h\\$(control && echo n || echo 0)" | on worker-0 warm --from - 2>&1) || bug "$said"
held "$said"
