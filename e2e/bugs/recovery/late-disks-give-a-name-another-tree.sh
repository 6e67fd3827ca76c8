#!/bin/bash
# After a power cut the nodes start before the disks of node.dir are mounted, which their unit doesn't wait for. They found the site
# anew below the mount points, and a job that joins a live pin gets a newer tree. Once they are restarted on their disks, which are
# whole, two pins have the name, and it still leads to the newer tree. Breaks PIN1, TREE3, and failures.md's "the older pin keeps it".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
echo 1 >"$DATA/version"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
for m in n1 n2 n3; do disk "$W/var/$m" 1500M; done
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
must at w1 pin train >/dev/null
echo 2 >"$DATA/version" && must snapshot
version() { LIMIT=30 at w1 run --pin train --at "$W/at" -- cat "$W/at/version" 2>/dev/null; }
[ "$(version)" = 1 ] || broken "the pin doesn't give version 1"

stop n1 n2 n3 w1
for m in n1 n2 n3; do must umount "$W/var/$m"; done
mount_disks() { for m in n1 n2 n3; do must mount -o loop "$W/var/$m.img" "$W/var/$m"; done; }
! control || mount_disks
start n1 n2 n3 w1
sleep 3
control || mount_disks
sleep 10
first=$(version)
[ "$first" = 2 ] || echo "with the disks mounted late, the pin gave: ${first:-no view}"

stop n1 n2 n3 && start n1 n2 n3
LIMIT=60 must at w1 wait >/dev/null
sleep 8
second=$(version)
[ "$first" != 2 ] && [ "$second" != 2 ] ||
	bug "a live pin on version 1 gave version $first, and $second after a restart on the right disks. Pins: $(at w1 pins --json | jq -c '[.[] | [.name, .snapshot.number]]')"
[ "$second" = 1 ] || bug "on the right disks, the pin gives no view"
held "the name kept its tree"
