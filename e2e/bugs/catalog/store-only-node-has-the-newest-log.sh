#!/bin/bash
# All catalog nodes stop, and the one with the newest log is restarted as a store only, without `retire`. Its new certificate has lost the
# catalog role, so the others won't copy its state, and no job starts. Breaks CAT16, CAT18. The control keeps the old certificate.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
files "$DATA/d" 5
layout() { describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$1" && worker w1; }
layout "$BOTH" && init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
must within 30 well n1
# So that n3's log is the newest for sure, n1 misses a write, and n2 loses its disk.
stop n1 && must at w1 pin newest >/dev/null
stop n2 n3 && rm -rf "$W/var/n2/control"

cp -p "$W/etc/n3"/machine.* "$W/"
layout "$STORE" && init --overwrite && copy n1 n2 n3 w1
if control; then cp -p "$W"/machine.* "$W/etc/n3/"; fi
start n1 n2 n3
LIMIT=45 at w1 run --at "$W/at" -- true 2>/dev/null || bug "no job started in 45 s: $(problems n1 | head -n 1)"
held "a job started"
