#!/bin/bash
# Under release d25255d, a dataset's acltype is turned on, and its ACLs never arrive. After the upgrade a user goes on reading what
# the source denies, until somebody runs `verify --listing`. In the control, acltype is on from the start.
#   FARSNAP_OLD=PATH   the earlier release, already built, and static
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
OLD=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$OLD" ] || { mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && CGO_ENABLED=0 go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
must install -D "$OLD" "$W/guest/old/farsnap"
guest <<'SCRIPT'
as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@" 2>&1; }
must zfs create tank/data; must zfs create -o acltype=posix tank/data/child
echo secret >/tank/data/child/f
must setfacl -m u:1000:--- /tank/data/child/f
control || must zfs set acltype=off tank/data/child
PATH=/old:$PATH
must timeout 300 farsnap lab up $LAB --source zfs:tank/data --catalogs 1 --stores 1 --copies 1 --workers 1 --rtt 2ms --interval 24h --store-capacity 256MiB >/dev/null
must zfs set acltype=posix tank/data/child
sleep 5
must snap
must on worker-0 warm / >/dev/null
must view old
control || must test "$(as_user cat $W/old/child/f)" = secret
must on worker-0 unmount $W/old
must lab kill all
PATH=${PATH#/old:}
due() { on source doctor 2>&1 | grep -q 'yet to be rechecked'; }
told=$(due && echo yes)
must lab start all
within 200 snap || broken "no snapshot after the upgrade"
must view job
got=$(as_user cat $W/job/child/f)
[ "$got" != secret ] || bug "the source denies uid 1000, who reads the file in a new view after the upgrade"
must lab link cut
[ "$(get $W/job/child/f)" = secret ] || bug "the file is no longer hydrated"
[ "$told" = yes ] && ! due && ! on source status | grep -q rechecking || bug "doctor or status doesn't say when a recheck is due"
held "the file stayed hydrated, and uid 1000 gets: $got"
SCRIPT
