#!/bin/bash
# As restore-evacuates-a-pin-of-nobodys.sh, but the restored node restarts once more before the source answers it. The site's own
# `restart-…` pin is then evacuated. Breaks B9, OPS1, OPS8. In the control there is no second restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/early" 2 && files "$DATA/late" 20 1000000
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && worker w1
init && deploy source c1 s1 w1
must at w1 wait >/dev/null && sleep 12
stop c1 && must cp -a "$W/var/c1" "$W/backup" && start c1
files "$DATA/early" 2 && must snapshot
one_hold() { [ "$(at source holds --json | jq length)" = 1 ]; }
must within 60 one_hold

stop c1
sleep 65 # The site makes no such pin after less than a minute.
rm -rf "$W/var/c1" && must cp -a "$W/backup" "$W/var/c1"
signal STOP source
start c1
pinned() { at c1 pins --json 2>/dev/null | grep -q restart-; }
must within 60 pinned
control || { stop c1 && start c1; }
signal CONT source
must at w1 run --at "$W/at" -- true
must snapshot && sleep 10
files "$DATA/late" 20 1000000 && must snapshot && sleep 15

kept=$(at c1 status --json | jq .stores.kept_bytes)
said=$(problems c1 | grep 'lost files')
at c1 verify >/dev/null 2>&1
verified=$?
[ "$kept$said$verified" = 00 ] || bug "no file was opened, the stores keep $kept bytes, verify exits with $verified, and status says: $said"
held "nothing crossed the link, and no loss is reported"
