#!/bin/bash
# Three nodes with both roles, as `init` proposes, are restored from a backup, with the link up. A pin that has ended since, as the
# source has heard, is live again: `farsnap pin NAME` gives its old snapshot after a newer was shown, and files give EIO.
# The control only restarts them. Breaks B2, TREE4, PIN3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 | tee "$DATA/version" >"$DATA/cold"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
job() { plainly at w1 run --at "$W/at" "${@:2}" -- cat "$W/at/$1" | tail -n 1; }
[ "$(job version --pin nightly)" = 1 ] || broken "the first job"
stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3 && start n1 n2 n3

must at w1 unpin nightly 2>/dev/null
echo 2 | tee "$DATA/version" >"$DATA/cold"
must snapshot
[ "$(job version)" = 2 ] || broken "the second job"
released() { [ "$(at source holds --json | jq -c '[.[].number]')" = '[2]' ]; }
must within 40 released

stop n1 n2 n3
control || { rm -r "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"; }
start n1 n2 n3
must at w1 wait >/dev/null 2>&1
! control || at w1 pin nightly >/dev/null || bug "a plain restart refuses the name"
said=$(pin_as_told at w1 pin nightly) || broken "pin"
got="$(job version --pin nightly), $(job cold --pin nightly)"
[ "$got" = "2, 2" ] || bug "after a job has seen snapshot 2, $said, and its files give: $got"
held "the name starts afresh on the newest snapshot"
