#!/bin/bash
# Both copies of a new directory's block go bad on a ZFS source. Every later diff fails, so no other change arrives. Breaks TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
up tank/data
must lab kill source
mkdir /tank/data/dir
# Random names keep the block from being compressed away.
for n in $(seq 20); do touch /tank/data/dir/$RANDOM$RANDOM$RANDOM$RANDOM; done
touch /tank/data/dir/DAMAGE-tHiS-bLoCk
must within 30 zpool export tank # That empties the cache.
control || for at in $(strings -t d /tmp/disks/a | awk '/AGE-tHiS-bLo/ { print $1 }'); do
	echo damage | must dd of=/tmp/disks/a bs=1 seek="$at" conv=notrunc
done
must zpool import -d /tmp/disks tank
control || [ "$(ls /tank/data/dir | wc -l)" != 21 ] || broken "the directory isn't damaged"
must lab start source
echo new >/tank/data/f
within 40 snap >/tmp/said 2>&1 || bug "no snapshot for 40 s: $(tail -n 1 /tmp/said)"
must view job
[ "$(get $W/job/f)" = new ] || bug "a new job lacks the new file"
held "another file's change arrived"
SCRIPT
