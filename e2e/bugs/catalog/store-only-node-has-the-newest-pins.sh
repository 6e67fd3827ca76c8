#!/bin/bash
# As store-only-node-has-the-newest-log, but heads, pins and an `unpin` are only in the log that the others can't copy.
# They must go on, and lose none of those. Breaks CAT18, PIN1. The control keeps the old certificate.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
layout() { describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$1" && worker w1; }
version() { for f in warm cold; do echo "$1" >"$DATA/$f"; done; must snapshot; }
shown() { LIMIT=60 at w1 run --at "$W/at" "$@" -- cat "$W/at/cold" 2>"$W/said"; }
layout "$BOTH" && init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
version 1
must at w1 pin ended >/dev/null
must within 30 well n1

stop n1
version 2
must at w1 pin queued >/dev/null
must at w1 unpin ended >/dev/null
version 3
must mount_at job w1
must cat "$W/job/warm" >/dev/null
version 4
stop n2 n3 && rm -rf "$W/var/n2/control"

cp -p "$W/etc/n3"/machine.* "$W/"
layout "$STORE" && init --overwrite && copy n1 n2 n3 w1
if control; then cp -p "$W"/machine.* "$W/etc/n3/"; fi
start n1 n2 n3
got=$(shown) || bug "no job started in 60 s: $(problems n1 | head -n 1)"
[ "$got" = 4 ] || bug "a new job got version $got after 4"
version 5
[ "$(shown --pin queued)" = 2 ] || bug "the named pin is lost: $(cat "$W/said")"
[ "$(timeout -s KILL 60 cat "$W/job/cold")" = 3 ] || bug "the running job has lost its tree"
! got=$(shown --pin ended) || bug "the ended name gave version $got"
held "jobs start, and nothing that was confirmed is lost"
