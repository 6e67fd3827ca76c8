#!/bin/bash
# With the link cut, one rank of a job advises a range that has a hydrated block and a cold one, and then spins, as MPI ranks do at a barrier.
# Its read-ahead is shed only once it sleeps, so another rank hangs on the hydrated bytes. Breaks READ5, READ6.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 1 $((64 << 20))
up --source "btrfs:$DATA" --workers 2 --rtt 2ms
must view first 0
must view second 1
# This hydrates the 256 KiB at 10 MiB.
must dd if="$W/first/set/f0" of=/dev/null bs=256K skip=40 count=1 iflag=direct status=none
must test -s "$W/second/set/f0"
must lab link cut

background python3 -c '
import os, sys, time
os.posix_fadvise(os.open(sys.argv[1], os.O_RDONLY), (10 << 20) + (200 << 10), 100 << 10, os.POSIX_FADV_WILLNEED)
print("advised", flush=True)
while True:
    if sys.argv[2]:
        time.sleep(1)' "$W/second/set/f0" "${CONTROL:-}" >"$W/said"
within 30 test -s "$W/said" || broken "the first rank didn't start"

page() { timeout -s KILL 20 dd if="$1/set/f0" bs=4K skip=$((2560 + 55)) count=1 status=none; }
{ page "$W/second" >"$W/got"; } 2>/dev/null
page "$DATA" | cmp -s - "$W/got" || bug "a hydrated page wasn't read in 20 s"
held "the hydrated page was read"
