#!/bin/bash
# Three machines have four stores each, and `init` is given their addresses. A pin is evacuated and one machine is lost,
# which takes both copies of about one file in eleven. The control has one store a machine.
# Cause: Ring.Order in internal/model/place/place.go ranks stores by their names alone, whatever host they are on.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
disks=4
! control || disks=1
btrfs_source 400M
fill "$DATA/in" 150 64K
sums "$DATA/in" >"$W/sums"
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
for m in 1 2 3; do machine $m $disks; done
deploy
must settle $((3 * disks)) at cat
must mount_at job w0 --pin job

fill "$DATA/in" 150 64K
must at source snapshot --wait >/dev/null
within 90 released 1 at source || { ! control || broken "no evacuation"; }
must settle $((3 * disks)) at cat
health=$(at cat status --json | jq '.problems | length')
lose_machine 1
n=$(good "$W/job/in" "$W/sums" 60)
[ "$n" = 150 ] || bug "after one machine of three was lost, $n of 150 evacuated files read; status had shown $health problems"
held "all 150 files read after one machine was lost"
