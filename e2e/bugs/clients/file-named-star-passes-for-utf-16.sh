#!/bin/bash
# --from takes a list as from `find -print0`, and a name that exists is never taken for a glob. Here a directory has the folders 0 and 1,
# and a file named *, as `touch *` leaves in an empty one. In the control that file is named x.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/0" "$DATA/1"
for name in 0/first.jpg 1/second.jpg "$(control && echo x || echo '*')"; do echo data >"$DATA/$name"; done
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
said=$(find "$DATA" -mindepth 1 -printf '%P\0' | sort -rz | on worker-0 estimate --json --from - 2>&1) || bug "the list was refused: $said"
[ "$(jq .files <<<"$said")" = 3 ] || bug "the list has three files, and estimate said: $said"
held "the list was read"
