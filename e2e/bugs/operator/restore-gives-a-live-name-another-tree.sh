#!/bin/bash
# Nodes that are both catalog and store, as in init's example, are restored from a backup with the link up. A job that began after the
# backup is between two steps, so no agent has a view of its pin. Its next step silently gets a newer tree, though the source lists the
# name and still holds its snapshot. After a wipe that step is refused. Breaks TREE3, PIN1 and CAT8. The control only restarts the nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
publish() { echo "$1" >"$DATA/version" && must snapshot; }
step() { at w1 run --at "$W/at" "$@" -- cat "$W/at/version"; }
echo 1 >"$DATA/version"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3 && start n1 n2 n3

publish 2
[ "$(step --pin train-7)" = 2 ] || broken "the first step"
publish 3
source_knows() { at source holds | grep -q '"train-7"'; }
must within 30 source_knows

stop n1 n2 n3
control || { rm -rf "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"; }
start n1 n2 n3
[ "$(step 2>/dev/null)" = 3 ] || broken "no job starts after the restore: $(problems n1)"
second=$(step --pin train-7 2>"$W/why") || held "the second step was refused: $(cat "$W/why")"
[ "$second" = 2 ] || bug "two steps under one live pin name saw versions 2 and $second"
held "both steps saw one tree"
