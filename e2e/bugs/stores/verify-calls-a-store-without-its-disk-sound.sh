#!/bin/bash
# `verify` checks every stored block, exits 3 if something is unchecked, and calls nothing unchecked `sound` (OPS8).
# A store has two disks. It restarts with one of them not mounted, and that one has damaged blocks. In the control it is mounted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
files "$DATA/d" 60 1000000
disk "$W/d1" 2G && disk "$W/d2" 2G
describe "$DATA" 'copies = 1' && node n1 11 "$BOTH" && node s2 12 "$STORE"$'\n'"store_dirs = ['$W/d1', '$W/d2']" && worker w1
init && deploy source n1 s2 w1
must at w1 wait >/dev/null
must settle n1
must at w1 warm d >/dev/null
must settle n1
result() { at n1 verify --json >"$W/result" 2>/dev/null; status=$?; read -r state blocks < <(jq -r '.results[] | select(.name == "s2") | "\(.state) \(.blocks)"' "$W/result"); }
result && all=$blocks

stop s2
for segment in "$W"/d2/store/*.seg; do dd if=/dev/urandom of="$segment" bs=4k seek=20 count=1 conv=notrunc status=none; done
control || must umount "$W/d2"
start s2
answers() { ! states n1 | grep -qE 'unreachable|copying'; }
sleep 3 && must within 60 answers
result
first="exit $status, and called s2 $state"
[ "$state" = sound ] || held "verify gave $first"
! control || broken "verify finds no damage"

must mount -o loop "$W/d2.img" "$W/d2"
back() { at n1 status --json | jq -e '[.nodes[].disks[]?.state] == ["serving", "serving"]' >/dev/null; }
must within 60 back
result
bug "with one of its two disks out, verify gave $first. With the disk back, s2 is $state: $(jq -r '.results[] | select(.name == "s2") | .detail' "$W/result"). It had $all blocks"
