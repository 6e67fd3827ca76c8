#!/bin/bash
# Every tree that a client sees is one snapshot, never a mix (B1). A writer on CephFS puts a counter in four files in turn, through two clients, while a third takes snapshots.
# Such a snapshot may have counters that the files never had together, and each view must have just what CephFS shows in it. In the control the writer is stopped for each snapshot. It needs Ceph's daemons and ceph-fuse.
if [ -z "${ISOLATED:-}" ]; then
	ISOLATED=1 exec unshare --net --pid --mount-proc --kill-child sh -c '"$@"; exit $?' sh bash "$0" "$@"
fi
ip link set lo up || exit 2
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
C=$W/ceph
mkdir -p "$C"/{mon.a,osd.0,mds.a} "$W"/{one,two,three}
export CEPH_CONF=$C/ceph.conf
cat >"$CEPH_CONF" <<END
[global]
fsid = $(cat /proc/sys/kernel/random/uuid)
mon host = v2:127.0.0.1:3300
public addr = 127.0.0.1
auth cluster required = none
auth service required = none
auth client required = none
ms mon client mode = crc
run dir = $C
crash dir = $C
admin socket =
log file = $C/\$name.log
mon cluster log file = $C/cluster.log
mon data = $C/mon.a
mon data avail crit = 0
mds data = $C/mds.a
osd data = $C/osd.0
osd objectstore = memstore
osd pool default size = 1
osd crush chooseleaf type = 0
END
quietly() { timeout 60 "$@" >"$W/said" 2>&1 || broken "$*: $(last_said)"; }
daemon() { background "$@" -f >/dev/null 2>&1 && disown; }
quietly ceph-mon -i a --mkfs && daemon ceph-mon -i a
quietly ceph osd create && quietly ceph-osd -i 0 --mkfs && daemon ceph-osd -i 0
quietly ceph osd pool create meta 4 && quietly ceph osd pool create data 4 && quietly ceph fs new fs meta data && daemon ceph-mds -i a
must within 60 eval 'ceph mds stat | grep -q active'
for client in one two three; do daemon ceph-fuse "$W/$client" && must within 60 mountpoint -q "$W/$client"; done
on_exit 'timeout 60 "$FARSNAP" lab down "$LAB"'

DATA=$W/one/data
mkdir "$DATA" && for i in 0 1 2 3; do printf '%09d\n' 0 >"$DATA/f$i"; done
take() { name=$(date -u +%Y-%m-%d_%H%M%S) && must mkdir "$DATA/.snap/$name"; }
take
up --source "directory:$DATA/.snap/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
background python3 -c '
import itertools, os, sys
files = [os.open(f"{sys.argv[1 + i % 2]}/f{i}", os.O_WRONLY) for i in range(4)]
for n in itertools.count(1):
    for file in files:
        os.pwrite(file, b"%09d\n" % n, 0)' "$W/two/data" "$W/three/data" 2>/dev/null
writer=$!
# of_one_instant: the counters on stdin fall at most once, by one.
of_one_instant() { awk 'NR == 1 { first = $1 + 0 } NR > 1 && ($1 + 0 > last || $1 + 1 < first) { exit 1 } { last = $1 + 0 }'; }
end=$((SECONDS + 100))
while [ $SECONDS -lt $end ]; do
	sleep 1.1
	for try in $(seq 10); do # To save time, only every tenth of the whole snapshots is adopted.
		! control || { kill -STOP $writer && sleep 0.5; }
		take
		! control || { sleep 1.5 && kill -CONT $writer; }
		[ "$try" -lt 10 ] && cat "$DATA/.snap/$name"/f? | of_one_instant || break
		must rmdir "$DATA/.snap/$name"
	done
	snap >/dev/null 2>&1 || continue
	got=$(job 0 -- sh -c 'cat "$0"/f?' "$W/at" 2>/dev/null) || continue
	views=$((${views:-0} + 1))
	of_one_instant <<<"$got" || { torn=$((${torn:-0} + 1)) && ! control; } || bug "with the writer stopped, a view had the counters $(xargs <<<"$got")"
	sleep 2
	own=$(cat "$DATA/.snap/$name"/f?)
	[ "$got" = "$own" ] || bug "a view had the counters $(xargs <<<"$got"), and its snapshot has $(xargs <<<"$own")"
done
[ "${views:-0}" -gt 0 ] || broken "no job read the files"
held "${views:-0} views each equalled its snapshot, of which ${torn:-0} were of no one instant"
