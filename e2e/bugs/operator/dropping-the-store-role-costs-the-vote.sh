#!/bin/bash
# Each problem in `status` has a remedy that works (OPS1). For a catalog node that is to lose its store, that is "to drop the role,
# `farsnap retire` the node first". The node is retired, gets its config without the store, and starts again. It runs, but never votes
# again, while `status` says that all is well and `doctor` passes. The site of "three" then stops at the loss of one other node.
# Cause: `retire` takes both roles, a retired voter is refused until it is emptied (quorum/join.go), and the other nodes' `status` and
# `doctor` don't compare destination.catalogs with the roster. In the control the node is emptied too, which the remedy doesn't say.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 500M
files "$DATA/d" 5
layout() { describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$CATALOG" && node n3 13 "$1" && node s4 14 "$STORE" && worker w1; }
layout "$BOTH" && init && deploy source n1 n2 n3 s4 w1
must at w1 wait >/dev/null
must settle n1

LIMIT=180 must at n1 retire n3 >/dev/null 2>&1
stop n3
layout "$CATALOG" && init --overwrite && copy source n1 n2 n3 s4 w1
! control || rm -rf "${W:?}/var/n3"
start n3
votes() { at n1 status --json | jq -e 'any(.nodes[]; .name == "n3" and (.state == "follower" or .state == "leader"))' >/dev/null; }
patience=20
! control || patience=120
! within $patience votes || held "n3 votes again"
! gone "$(cat "$W/pid/n3")" || held "n3 refuses to start: $(tail -n 1 "$W/log/n3.log")"
! problems n1 | grep n3 || held "status names n3"
at n3 doctor >"$W/said" 2>&1 || held "doctor fails on n3: $(grep ^failure "$W/said")"
echo "status on n3 has: $(problems n3)"
echo "its log has: $(tail -n 1 "$W/log/n3.log")"
SIGNAL=KILL stop n2
LIMIT=15 at w1 run --at "$W/at" -- true 2>/dev/null
bug "n3 runs without a vote, and neither n1's status nor its own doctor says so; with one node of three down, a new job gave status $?"
