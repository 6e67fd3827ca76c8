#!/bin/bash
# A `directory` source of 0.1.0 loses source.dir, and is then started with this release. Replication stops until `takeover`.
# Breaks SRC2. In the control this release has run once before the loss.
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
! control || { start source n1 && must at n1 wait >/dev/null && must snapshot && stop source n1; }
must rm -r "$W/var/source"
fill "$DATA/f" && publish 1003
start source n1
within 20 snapshot 2>"$W/why" || bug "no snapshot is applied: $(tail -n 1 "$W/why")"
held "replication goes on"
