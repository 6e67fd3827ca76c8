#!/bin/bash
# The source follows an encrypted dataset that `zfs send -Rw | zfs receive -F` feeds. A receive destroys the child that has the catalog's
# copy, unnoticed, so an evacuated pin ends when both catalogs are lost before the next snapshot is adopted.
# In the control the receive has no -F. Breaks PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
fill() { must head -c 5000000 /dev/urandom >/tank/origin/f; }
# ship N [FLAG]: sends snapshot sN.
ship() {
	must zfs snapshot -r tank/origin@s$1
	zfs send -Rw -i @s$(($1 - 1)) tank/origin@s$1 | zfs receive "${@:2}" tank/data || broken "receive s$1"
}
must zfs create $encrypted tank/origin
must zfs create tank/origin/scratch
fill
want=$(md5sum </tank/origin/f)
must zfs snapshot -r tank/origin@s1
zfs send -Rw tank/origin@s1 | zfs receive -o readonly=on tank/data || broken "receive s1"
must zfs load-key -L file:///tmp/key tank/data
must zfs mount tank/data
must zfs set farsnap:exclude=on tank/data/scratch
up tank/data --hold-budget 1MB --follow 's*'
must view job --pin job
fill
ship 2
must snap
must zfs destroy -d tank/data@s1
within 180 eval '! zfs list tank/data@s1 >/dev/null 2>&1' || broken "the pin isn't evacuated"
if control; then ship 3; else ship 3 -F; fi
sleep 30
before="$(zfs list -Ho name | grep -c farsnap) copies; $(on source status | grep ^Health)"
must lab wipe source
must lab wipe catalog-0
must lab start source
must lab start catalog-0
must snap
got=$(timeout 90 md5sum $W/job/f 2>&1)
[ "${got%% *}" = "${want%% *}" ] || bug "nobody ended the pin, and its read gave: $got. Before the loss: $before"
held "the pin reads. Before the loss: $before"
SCRIPT
