#!/bin/bash
# A pin from before the upgrade is ended, and its name is used and ended once more. After a restore of the catalog nodes the
# first pin is live again, and the name gives an older snapshot than it last showed. Breaks PIN3, PIN4, B2.
#   FARSNAP_OLD=PATH   d25255d, already built. Otherwise it is built from the checkout's history
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
if [ -z "${FARSNAP_OLD:-}" ]; then
	FARSNAP_OLD=$W/old/farsnap
	{ mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
fi
NEW=$FARSNAP FARSNAP=$W/program
must install "$FARSNAP_OLD" "$FARSNAP"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA"
control || must on worker-0 pin job >/dev/null

ALL="source $CATALOGS $STORES worker-0 worker-1"
each kill $ALL
must install "$NEW" "$FARSNAP.new" && must mv "$FARSNAP.new" "$FARSNAP"
each start $ALL
must on worker-0 pin job >/dev/null 2>&1
must on worker-0 pin keeps-the-hold >/dev/null
first=$(shown 0 --pin job)

back_up $CATALOGS
must on worker-0 unpin job >/dev/null
publish 2
must on worker-0 pin job >/dev/null
second=$(shown 0 --pin job)
must on worker-0 unpin job >/dev/null
restore $CATALOGS
each start $CATALOGS
[ -n "$(shown 1)" ] || broken "no job started after the restore"
got=$(shown 1 --pin job)
[ -z "$got" ] || bug "the name showed snapshot $first, then $second, and was ended; after the restore it shows $got"
held "the name stays ended: $(cat "$W/said")"
