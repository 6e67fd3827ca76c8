#!/bin/bash
# Two of three nodes are destroyed. `status` gives one `retire --dead` command for each. The first waits out its timeout and fails,
# without saying that the two must go together. It takes half effect all the same, so after the second no job starts. Breaks OPS1
# and CAT13. The control names both nodes in one command.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
must within 60 well n1
SIGNAL=KILL stop n2 n3 && rm -rf "$W"/var/n[23]

remedies() { problems n1 | grep '^no new job' | grep -o 'retire --dead[^`]*' | sort -u >"$W/remedies" && grep -q n2 "$W/remedies" && grep -q n3 "$W/remedies"; }
must within 60 remedies
! control || echo "retire --dead n2 n3" >"$W/remedies"
while read -ra words; do at n1 "${words[@]}" --timeout 20s </dev/null 2>&1; done <"$W/remedies" >"$W/said"
LIMIT=30 at w1 run --at "$W/at" -- true 2>/dev/null || bug "no job starts after $(paste -sd, "$W/remedies"), which said: $(paste -sd' ' "$W/said")"
held "jobs start once the remedies have been followed"
