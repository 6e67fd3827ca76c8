#!/bin/bash
# The tree is one encrypted dataset, which the site backs up with `zfs snapshot` and `zfs send -Rw`. Once a pin is evacuated, the source
# makes a child there for its catalog's copy. That has no such snapshot, so the backups fail. In the control no pin is evacuated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
fill() { must head -c 5000000 /dev/urandom >/tank/data/f; }
backup() { zfs snapshot tank/data@$1 && zfs send -Rw tank/data@$1 2>/tmp/why >/tmp/stream; }
one_hold() { [ "$(zfs list -Ho name -t snapshot tank/data | grep -c @farsnap)" = 1 ]; }
must zfs create $encrypted tank/data
must backup monday
fill
up tank/data --hold-budget 1MB
control || must on worker-0 pin job
fill
must snap
within 180 one_hold || broken "the first snapshot is still held"
backup tuesday || bug "the site's backup fails: $(cat /tmp/why)"
held "the site's backup works"
SCRIPT
