#!/bin/bash
# The stores are restored from a backup that is older than an evacuation, so a live pin's files are gone. Its reads give EIO, yet
# `status` says that all is well, and `verify` that all is sound. Nothing names the pin that must be replaced. Breaks OPS1, OPS8.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 20 300000
want=$(sums "$DATA/d")
SOURCE_KEYS='hold_budget = "1 MB"'
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && worker w1
init && deploy source c1 s1 s2 w1
must at w1 wait >/dev/null
must at w1 pin train >/dev/null
stop s1 s2 && mkdir "$W/backup" && must cp -a "$W/var/s1" "$W/var/s2" "$W/backup/" && start s1 s2
files "$DATA/d" 20 300000 && must snapshot
evacuated() { [ "$(at source holds --json | jq -c '[.[].number]')" = '[2]' ]; }
must within 90 evacuated

stop s1 s2
control || { rm -r "$W/var/s1" "$W/var/s2" && must cp -a "$W/backup/." "$W/var/"; }
start s1 s2
sleep 20
must mount_at job w1 --pin train
[ "$(sums "$W/job/d")" != "$want" ] || held "the pin's files can be read"
got=$(timeout -s KILL 20 cat "$W/job/d/f1" 2>&1 >/dev/null)
[ -n "$got" ] || broken "a read neither works nor fails"
sleep 20
found=$(problems c1)
at c1 verify --all-snapshots --contents >/dev/null 2>&1
status=$?
[ -n "$found" ] || bug "the pin's files give '${got##*: }'. A node's status has no problem, and verify exits with $status"
[ $status = 3 ] || echo "verify exits with $status"
held "status has: $found"
