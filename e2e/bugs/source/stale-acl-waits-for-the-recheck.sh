#!/bin/bash
# Views enforce the source's ACLs (SEC1, UP7). d25255d missed an ACL on ZFS. The recheck goes on only with each diff, and this source follows a site that has taken no
# snapshot since the upgrade. A user reads what the source denies, in a new view. In the control the site takes one. It runs on emulated OpenZFS.
#   FARSNAP_OLD=PATH   the earlier release, already built, and static
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. e2e/bugs/zfs/common.bash
CGO_ENABLED=0 use_release d25255d "${FARSNAP_OLD:-}"
must install -D "$FARSNAP" "$W/guest/old/farsnap"
FARSNAP=$TESTED
guest <<'SCRIPT'
as_user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@" 2>&1; }
must zfs create -o acltype=posix tank/data
echo secret >/tank/data/f
must setfacl -m u:1000:--- /tank/data/f
must zfs set acltype=off tank/data && must zfs snapshot tank/data@site-1
PATH=/old:$PATH
must timeout 300 farsnap lab up $LAB --source zfs:tank/data --follow 'site-*' --catalogs 1 --stores 1 --copies 1 --workers 1 --rtt 2ms --interval 24h --store-capacity 256MiB >/dev/null
must zfs set acltype=posix tank/data && sleep 5 && must zfs snapshot tank/data@site-2
must snap
[ "$(as_user cat /tank/data/f)" != secret ] || broken "the source doesn't deny the user"

must lab kill all
PATH=${PATH#/old:}
must lab start all
! control || must zfs snapshot tank/data@site-3
must within 200 snap
sleep 15
must snap
must view job
got=$(as_user cat $W/job/f)
[ "$got" != secret ] || bug "the source denies uid 1000, who reads the file in a new view after the upgrade"
held "uid 1000 gets: $got"
SCRIPT
