#!/bin/bash
# Nodes that are both catalog and store are backed up just before the upgrade from d25255d, which has no way back. Later that backup is
# restored while the source is down and the worker that saw the newer snapshot is off. A new job gets the older one, where the changelog
# says that such a site waits. Breaks B2 and TREE4. The control takes the backup after the upgrade.
#   FARSNAP_OLD=PATH   d25255d, already built; otherwise it is built from the checkout's history
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
if [ -z "${FARSNAP_OLD:-}" ]; then
	FARSNAP_OLD=$W/old/farsnap
	{ mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
fi
NEW=$FARSNAP FARSNAP=$FARSNAP_OLD
# The version is a file's name, so that a job can see it without the source.
sees() { at "$1" run --at "$W/at" -- ls "$W/at" 2>/dev/null; }
back_up() { stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3; }
btrfs_source
touch "$DATA/version-1"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1 && worker w2
init && deploy source n1 n2 n3 && copy w1 w2
must at n1 wait >/dev/null
must within 60 well n1

back_up && stop source
FARSNAP=$NEW
start source n1 n2 n3 w1
[ "$(sees w1)" = version-1 ] || broken "no job starts after the upgrade: $(problems n1)"
! control || { back_up && start n1 n2 n3; }
mv "$DATA/version-1" "$DATA/version-2" && must snapshot
[ "$(sees w1)" = version-2 ] || broken "no job sees the second version"

stop w1 source n1 n2 n3
rm -rf "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"
start n1 n2 n3 w2
[ "$(LIMIT=30 sees w2)" != version-1 ] || bug "a new job saw version 1 after another had seen version 2"
start source
[ "$(sees w2)" = version-2 ] || broken "the site doesn't catch up: $(problems n1)"
held "new jobs waited for the source"
