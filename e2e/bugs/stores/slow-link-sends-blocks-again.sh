#!/bin/bash
# A block crosses the link once, and overload adds no work. One reader fills a link of 150 KB/s and 600 ms, so the stores' pings are late.
# They must not take the source for unreachable, and send the reader to each other. The control has one store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/in" 1 3000000
up --source "btrfs:$DATA" --rtt 600ms --rate 150KB/s --catalogs 1 --workers 1 --stores "$(control && echo 1 || echo 3)"
must view job 0
crossed() { lab link stats | jq .bytes_to_destination; }
before=$(crossed)
timeout -s KILL 120 cmp "$W/job/in/f1" "$DATA/in/f1" || bug "3 MB weren't read in 120 s, and $(($(crossed) - before)) bytes have crossed"
sent=$(($(crossed) - before))
[ $sent -lt 6000000 ] || bug "$sent bytes crossed for a file of 3 MB"
held "$sent bytes crossed for a file of 3 MB"
