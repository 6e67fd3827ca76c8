#!/bin/bash
# The source starts once on a copy of the tree on another btrfs, as in a move to new disks, and is then put back. The first btrfs
# has kept the holds, yet a running job gets EIO, and on its return the source deletes that job's hold.
# The control only restarts the source. Breaks PIN1, B12.
#   BY=mount   the config stays, and the other btrfs is mounted in the first one's place
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 20
want=$(sums "$DATA/d")
layout() { describe "$1" && node n1 11 "$BOTH" && worker w1 && init --overwrite; }
layout "$DATA" && deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1 --pin train
disk "$W/new" 2G btrfs
must btrfs -q subvolume create "$W/new/data" && must cp -a "$DATA/." "$W/new/data"

stop source
if control; then
	:
elif [ "${BY:-}" = mount ]; then
	must mount --bind "$W/new" "$FS"
else
	layout "$W/new/data"
fi
deploy source
sleep 15
meanwhile=$(timeout -s KILL 5 cat "$W/job/d/f1" 2>&1 >/dev/null)

stop source
control || [ "${BY:-}" != mount ] || must umount "$FS"
layout "$DATA" && deploy source
must within 30 snapshot 2>/dev/null
sleep 5
[ "$(sums "$W/job/d")" = "$want" ] ||
	bug "back on the first btrfs, the job's files are lost. The source holds $(at source holds --json | jq -c '[.[].number]'), and status has: $(problems n1)"
[ -z "$meanwhile" ] || bug "while its hold was out of sight, the job got: $meanwhile"
held "the job keeps its files"
