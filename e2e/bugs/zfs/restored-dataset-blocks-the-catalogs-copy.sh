#!/bin/bash
# The site backs its tree up with `zfs send -Rw` while a named pin lives, and later restores it. The source's own dataset comes back with it,
# and the source can neither use that nor make another. So it never again keeps pins' names or a copy of its catalog, and `status` says to
# make room. Breaks OPS1. In the control no pin has a name at the time of the backup.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
fill() { must head -c 5000000 /dev/urandom >/tank/data/f; }
has_dataset() { zfs list -Ho name | grep -q /.farsnap-; }
one_hold() { [ "$(on source holds | wc -l)" = 2 ]; }
must zfs create $encrypted tank/data
must zfs create -o canmount=off tank/data/empty
up tank/data --hold-budget 1MB
control || { must on worker-0 pin monday && must within 60 has_dataset; }
must zfs snapshot -r tank/data@backup
must zfs send -Rw tank/data@backup >/tmp/stream
control || must on worker-0 unpin monday

must lab kill source
must within 30 zpool destroy tank
must zpool create -f tank /tmp/disks/a
must zfs receive tank/data </tmp/stream
must zfs load-key -L file:///tmp/key tank/data
must zfs mount -a
fill
must lab start source
LIMIT=200 must snap
must on worker-0 pin job
fill
must snap
within 180 one_hold || broken "the pin isn't evacuated"
said=$(on source status | grep -A 1 "copy of the catalog") && bug "the pool is nearly empty, and status says: $said"
held "the source keeps a copy of its catalog"
SCRIPT
