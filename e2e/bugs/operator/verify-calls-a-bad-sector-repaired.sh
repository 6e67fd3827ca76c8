#!/bin/bash
# `verify` repairs damaged blocks (OPS8, STORE2). Here the sectors of one segment give I/O errors, while Linux still has that file in
# memory. `verify` calls the store repaired, but has written nothing. Once the pages have gone, as at a reboot, the same blocks are
# damaged again. In the control they go first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 30 300K
describe "$DATA" && node n1 11 "$BOTH"
init && deploy source n1
must at n1 wait >/dev/null
must at n1 warm d >/dev/null
stop n1
# The segment gets a device of its own, whose end can be cut off.
segment=$(find "$W/var/n1/store" -name '*.seg' -printf '%s %p\n' | sort -n | tail -n 1 | cut -d' ' -f2)
disk "$W/sectors" 600M
must cp "$segment" "$W/sectors/segment"
must sync -f "$W/sectors"
must mount -o remount,ro "$W/sectors"
must mount --bind "$W/sectors/segment" "$segment"
start n1
must settle n1
must cat "$segment" >/dev/null
block=$(filefrag -v -b4096 "$segment" | awk '$1 == "0:" { print $4 + 0 }')
must truncate -s $(((block + 256) * 4096)) "$W/sectors.img"
must losetup -c "$(findmnt -no SOURCE "$W/sectors")"

forget() { dd if="$segment" iflag=nocache count=0 status=none; }
result() { at n1 verify --json 2>/dev/null | jq -r '.results[] | select(.role == "store") | "\(.state) (\(.detail))"'; }
! control || forget
first=$(result)
[ -n "$first" ] || broken "verify gave no report"
[[ $first == repaired* || $first == sound* ]] || held "verify gave: $first"
forget
second=$(result)
[[ $second == sound* ]] || bug "verify gave: $first. Without the cached pages, it then gave: $second"
held "verify gave: $first, and then: $second"
