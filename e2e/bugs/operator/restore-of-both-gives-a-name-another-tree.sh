#!/bin/bash
# One night's backups of source.dir and of three nodes with both roles, as in init's example, are put back. A job that began after them is
# between two steps, and its worker stays up. Its next step silently gets a newer tree, though the source still holds the first.
# Breaks TREE3, PIN1 and PIN3. The control only restarts the source, and the step is refused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
publish() { echo "$1" >"$DATA/version" && must snapshot; }
step() { at w1 run --at "$W/at" "$@" -- cat "$W/at/version"; }
echo 1 >"$DATA/version"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
restored=(n1 n2 n3)
control || restored+=(source)
stop source n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" "${restored[@]}" && start source n1 n2 n3
must at w1 wait >/dev/null

publish 2
[ "$(step --pin train-7)" = 2 ] || broken "the first step"
publish 3
source_knows() { at source holds | grep -q '"train-7"'; }
must within 30 source_knows

stop source n1 n2 n3
must env -C "$W/var" rm -r "${restored[@]}" && must tar -C "$W/var" -xf "$W/backup.tar"
start source n1 n2 n3
[ "$(step 2>/dev/null)" = 3 ] || broken "no job starts after the restore: $(problems n1)"
second=$(step --pin train-7 2>"$W/why") || held "the second step was refused: $(cat "$W/why")"
[ "$second" = 2 ] || bug "two steps under one live pin name saw versions 2 and $second"
held "both steps saw one tree"
