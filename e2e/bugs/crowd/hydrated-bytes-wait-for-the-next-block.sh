#!/bin/bash
# A job reads one block of a large file. With the link cut, another reads the same bytes, which are all hydrated, and hangs:
# the kernel's read-ahead joins them with a cold block in one request, which is never answered. Breaks READ5, READ6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 1 $((64 << 20))
up --source "btrfs:$DATA" --workers 2 --rtt 2ms
must view first 0
must view second 1
# This hydrates the 256 KiB at 10 MiB.
must dd if="$W/first/set/f0" of="$W/want" bs=256K skip=40 count=1 iflag=direct status=none
must lab link cut

# The control reads them in one call, so that the kernel adds nothing.
size=$(control && echo 256K || echo 4K)
flags=skip_bytes,count_bytes$(control && echo ,direct)
timeout -s KILL 20 dd if="$W/second/set/f0" of="$W/got" bs="$size" skip=10M count=256K iflag="$flags" status=none
cmp -s "$W/want" "$W/got" || bug "$(stat -c %s "$W/got") of 262144 hydrated bytes were read in 20 s"
held "the hydrated bytes were read"
