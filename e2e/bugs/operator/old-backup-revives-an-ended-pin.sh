#!/bin/bash
# As restore-of-all-nodes-revives-an-ended-pin.sh, but the backup is taken just before the upgrade from d25255d. The pin is live again, though
# the source has heard of its end. The control only restarts the nodes. Breaks B2, TREE4, PIN3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
NEW=$FARSNAP FARSNAP=$W/old/farsnap
{ mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
btrfs_source
echo 1 | tee "$DATA/version" >"$DATA/cold"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
job() { plainly at w1 run --at "$W/at" "${@:2}" -- cat "$W/at/$1" | tail -n 1; }
[ "$(job version --pin nightly)" = 1 ] || broken "the first job"
stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3
stop source w1
FARSNAP=$NEW
start source n1 n2 n3 w1

must at w1 unpin nightly 2>/dev/null
echo 2 | tee "$DATA/version" >"$DATA/cold"
must snapshot
[ "$(job version)" = 2 ] || broken "the second job"
released() { [ "$(at source holds --json | jq length)" = 1 ]; }
must within 40 released

stop n1 n2 n3
control || { rm -r "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"; }
start n1 n2 n3
must at w1 wait >/dev/null 2>&1
! control || at w1 pin nightly >/dev/null || bug "a plain restart refuses the name"
said=$(pin_as_told at w1 pin nightly) || broken "pin"
got="$(job version --pin nightly), $(job cold --pin nightly)"
[ "$got" = "2, 2" ] || bug "after a job has seen a newer snapshot, $said, and its files give: $got"
held "the name starts afresh on the newest snapshot"
