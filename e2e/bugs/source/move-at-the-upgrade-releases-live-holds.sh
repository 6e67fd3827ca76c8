#!/bin/bash
# A hold that the source can't see stays (HOLD4, PIN1). The first start after an upgrade from d25255d is on a copy of the tree on another btrfs, as in a move
# to new disks. A running job gets EIO, and once the move is undone its hold is deleted. In the control the move comes at the second start.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release d25255d "${FARSNAP_OLD:-}"
btrfs_source 300M
fill "$DATA/file" && fill "$DATA/other" && cp "$DATA/file" "$W/expected"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 2ms
must view job 0 --pin job
disk "$W/new" 300M btrfs
must btrfs -q subvolume create "$W/new/data" && must cp -a "$DATA/." "$W/new/data"

upgrade
! control || { each start all && must within 60 snap >/dev/null; }
reconfigure source "s|^subvolume.*|subvolume = '$W/new/data'|"
each start all
sleep 25
meanwhile=$(timeout -s KILL 15 cat "$W/job/other" 2>&1 >/dev/null)

reconfigure source "s|^subvolume.*|subvolume = '$DATA'|"
must within 60 snap >/dev/null 2>&1
sleep 10
reads "$W/job/file" "$W/expected" || bug "back on the first btrfs, the source holds $(on source holds --json | jq -c '[.[].number]'), and the pin on 1 gave: $WHY"
[ -z "$meanwhile" ] || bug "while its hold was out of sight, the job got: ${meanwhile//$W\//}"
held "the job keeps its files"
