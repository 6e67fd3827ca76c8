#!/bin/bash
# As restore-of-all-nodes-revives-an-ended-pin.sh, but the nodes are first restored from an older backup, and then from the right one.
# The pin is live again, though the source has heard of its end. The control leaves out the first restore. Breaks B2, TREE4, PIN3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 >"$DATA/version"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
job() { plainly at w1 run --at "$W/at" "${@:2}" -- cat "$W/at/$1" | tail -n 1; }
[ "$(job version --pin nightly)" = 1 ] || broken "the first job"
resume() { start n1 n2 n3 && must at w1 run --at "$W/at" -- true 2>/dev/null; }
back_up() { stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/$1.tar" n1 n2 n3 && resume; }
restore() { stop n1 n2 n3 && rm -r "$W"/var/n? && must tar -C "$W/var" -xf "$W/$1.tar" && resume; }
back_up monday && back_up tuesday

must at w1 unpin nightly 2>/dev/null
echo 2 >"$DATA/version"
must snapshot
[ "$(job version)" = 2 ] || broken "the second job"
released() { [ "$(at source holds --json | jq -c '[.[].number]')" = '[2]' ]; }
must within 40 released

control || { restore monday && must snapshot; }
restore tuesday
said=$(pin_as_told at w1 pin nightly) || broken "pin"
got=$(job version --pin nightly)
[ "$got" = 2 ] || bug "after a job has seen snapshot 2, $said, and its file gives: $got"
held "the name starts afresh on the newest snapshot"
