#!/bin/bash
# "A refused `keep` or `retire` changes nothing" (CHANGELOG.md). `retire` is given a store and two catalog nodes, of which the last is down.
# It is refused for want of a majority, but the store has been retired, as its message admits. In the control it names only the first two.
# Cause: checkTogether (control/retire.go) counts the majority only after all have left, though they leave one by one.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 500M
files "$DATA/d" 5
describe "$DATA" && node c1 11 "$CATALOG" && node c2 12 "$CATALOG" && node c3 13 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && worker w1
init && deploy source c1 c2 c3 s1 s2 w1
must at w1 wait >/dev/null
must settle c1
stop c3
must snapshot

names=(s1 c2 c3)
! control || names=(s1 c2)
! at c1 retire "${names[@]}" >"$W/said" 2>&1 || held "all were retired"
grep -q 'no majority' "$W/said" || broken "retire said: $(cat "$W/said")"
sleep 3
left=$(at c1 status --json | jq -r '[.nodes[] | select(.role == "store" and .state != "retiring") | .name] | join(" ")')
[ "$left" = "s1 s2" ] || bug "retire was refused, yet the site's stores are now: $left"
held "the refusal changed nothing"
