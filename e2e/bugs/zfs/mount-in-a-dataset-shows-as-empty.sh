#!/bin/bash
# Another file system is mounted in a dataset, and in a child. Jobs see what it hides, and get no error. The control mounts none.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data; must zfs create tank/data/child; must zfs create -o farsnap:exclude=on tank/data/out
mkdir -p /tank/data/point /tank/data/child/a/point; touch /tank/data/point/under
n=0
shows() {
	n=$((n + 1)); must view v$n
	got=$(for dir in point child/$1/point out; do ls $W/v$n/$dir 2>&1; stat $W/v$n/$dir/x 2>&1 | grep -q Input/output && echo EIO; done | grep -v Input/output | xargs)
	[ "$got" = "$2" ] || bug "view $n gave '$got', not '$2'"
}
control || must mount -t tmpfs tmpfs /tank/data/point
up tank/data
! control || { shows a under; held "nothing gave an error"; }
shows a EIO
must mount -t tmpfs tmpfs /tank/data/child/a/point
must snap; shows a "EIO EIO"
must mv /tank/data/child/a /tank/data/child/b; must umount /tank/data/point
must snap; shows b "under EIO"
on source status | grep -q '"child/b/point"' && on source doctor 2>&1 | grep -q '"child/b/point"' || bug "status or doctor doesn't name the mount"
must source_setting 'exclude_nested = ["child"]'
must snap; shows b under
touch /tank/data/empty; echo other >$W/over; must mount --bind $W/over /tank/data/empty
must snap; must view covered
cat $W/covered/empty 2>&1 | grep -q Input/output || bug "a job reads the file under a mount"
held "each mount gave errors until it went or was excluded"
SCRIPT
