#!/bin/bash
# As lost-state-disowns-what-the-first-release-adopted, at a source that has no place for a copy of its catalog.
# Replication stops until `takeover`. Breaks SRC2. In the control it adopts a new snapshot first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../operator/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
use_old
SOURCE_KEYS='' describe_copies "$W/read-only" && node n1 11 "$BOTH"
init && deploy source n1
at n1 wait >/dev/null || broken "the first snapshot"
stop source n1
upgrade_with_a_place
start source n1
at n1 wait >/dev/null || broken "the upgrade"
! control || { fill "$DATA/f" && publish 1002 && must snapshot; }
sleep 2

stop source
must rm -r "$W/var/source"
fill "$DATA/f" && publish 1003
start source
within 20 snapshot 2>"$W/why" || bug "no snapshot is applied: $(tail -n 1 "$W/why")"
held "replication goes on"
