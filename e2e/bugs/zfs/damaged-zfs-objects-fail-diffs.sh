#!/bin/bash
# Both copies of a new block of objects go bad on a ZFS source. Every later diff fails, so no other change arrives. Breaks TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
up tank/data
must lab kill source
mkdir /tank/data/dir
# A short link's target is in its object. The files around it keep others out of its block.
touch /tank/data/dir/a{1..300}
ln -s DAMAGE-tHiS-bLoCk /tank/data/dir/link
touch /tank/data/dir/b{1..300}
must within 30 zpool export tank # That empties the cache.
control || for at in $(strings -t d /tmp/disks/a | awk '/AGE-tHiS-bLo/ { print $1 }'); do
	echo damage | must dd of=/tmp/disks/a bs=1 seek="$at" conv=notrunc
done
must zpool import -d /tmp/disks tank
control || ! readlink /tank/data/dir/link || broken "the object isn't damaged"
must lab start source
echo new >/tank/data/f
within 40 snap >/tmp/said 2>&1 || bug "no snapshot for 40 s: $(tail -n 1 /tmp/said)"
must view job
[ "$(get $W/job/f)" = new ] || bug "a new job lacks the new file"
held "another file's change arrived"
SCRIPT
