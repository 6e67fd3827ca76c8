#!/bin/bash
# As restore-of-all-nodes-revives-an-ended-pin.sh, but the pin is ended while the source is down. The source is back before the restored
# nodes are, and `farsnap pin NAME` gives the old snapshot after a newer was shown. In the control the source is up to hear
# of the end. Breaks B2, TREE4, PIN3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 >"$DATA/version"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
job() { plainly at w1 run --at "$W/at" "$@" -- cat "$W/at/version" | tail -n 1; }
[ "$(job --pin nightly)" = 1 ] || broken "the first job"
stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3 && start n1 n2 n3

echo 2 >"$DATA/version"
must snapshot
[ "$(job)" = 2 ] || broken "the second job"
control || stop source
must at w1 unpin nightly 2>/dev/null
released() { [ "$(at source holds --json | jq -c '[.[].number]')" = '[2]' ]; }
! control || must within 40 released

stop n1 n2 n3
rm -r "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"
control || start source
start n1 n2 n3
must at w1 wait >/dev/null 2>&1
said=$(pin_as_told at w1 pin nightly) || broken "pin"
got=$(job --pin nightly)
[ "$got" = 2 ] || bug "after \`unpin\`, and a job that has seen snapshot 2, $said, and its file gives: $got"
held "the name starts afresh on the newest snapshot"
