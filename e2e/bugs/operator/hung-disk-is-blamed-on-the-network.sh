#!/bin/bash
# One catalog node's disk hangs, and the other two restart. New jobs wait for it, but `status` names no node and blames the network.
# That shows in about one run of four, by where etcd stops. Breaks OPS1.
# The control kills that node's process too. Either way, the remedy must then let a job start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 5
disk "$W/var/c3" 1G
describe "$DATA" && node c1 11 "$CATALOG" && node c2 12 "$CATALOG" && node c3 13 "$CATALOG" && node s1 21 "$STORE" && worker w1
init && deploy source c1 c2 c3 s1 w1
must at w1 wait >/dev/null
must within 30 well c1
jobs_come() { while [ -d "$W/at" ] && [ ! -e "$W/enough" ]; do LIMIT=10 at w1 run --at "$W/at" -- true; sleep 0.7; done; }
background jobs_come >/dev/null 2>&1
sleep 3

on_exit "fsfreeze -u $W/var/c3"
must fsfreeze -f "$W/var/c3"
sleep 12
touch "$W/enough"
stop c1 c2 && start c1 c2
if control; then signal KILL c3; fi
named() { problems c1 | grep -q 'retire --dead c3'; }
within 30 named || bug "status doesn't say what to do about c3: $(problems c1)"
signal KILL c3
must within 30 at c1 retire --dead c3 >/dev/null
at w1 run --at "$W/at" -- true || bug "no job starts after the remedy"
held "status names the node, and its remedy works"
