#!/bin/bash
# A node's disk spoils a sector of its catalog and one of its store, while Linux still has those files in memory.
# `verify` calls both sound. Once the pages have gone, as at a reboot, it finds the damage. Breaks OPS8. In the control they go first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 30 300K
disk "$W/var/n1" 2G
describe "$DATA" && node n1 11 "$BOTH"
init && deploy source n1
must at n1 wait >/dev/null
must at n1 warm d >/dev/null
must at n1 verify >/dev/null
must sync -f "$W/var/n1"
largest() { find "$W/var/n1/$1" -name "$2" -printf '%s %p\n' | sort -n | tail -n 1 | cut -d' ' -f2; }
victims=("$(largest catalog '*.sst')" "$(largest store '*.seg')")
for file in "${victims[@]}"; do
	block=$(filefrag -v -b4096 "$file" | awk '$1 == "0:" { print $4 + 0 }')
	[ "${block:-0}" -gt 0 ] || broken "can't find $file on the disk"
	must dd if=/dev/urandom of="$W/var/n1.img" bs=256 seek=$((block * 16 + 1)) count=1 conv=notrunc status=none
done
forget() { for file in "${victims[@]}"; do dd if="$file" iflag=nocache count=0 status=none 2>/dev/null; done; }
results() { at n1 verify --json 2>/dev/null | jq -r '[.results[] | .role + " " + .state] | join(", ")'; }
! control || forget
first=$(results)
[ -n "$first" ] || broken "verify gave no report"
[[ $first == *sound* ]] || held "verify finds the damage: $first"
forget
bug "with both damaged on the disk, verify gave: $first. Without the cached pages it gives: $(results)"
