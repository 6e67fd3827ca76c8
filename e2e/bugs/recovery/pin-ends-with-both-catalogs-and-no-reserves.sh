#!/bin/bash
# As pin-ends-with-both-catalogs-and-no-place-for-a-copy, on a site whose nodes all have both roles, so that no store keeps the trees.
# Each node loses its catalog, and keeps its blocks and pins. Breaks PIN1. In the control a fourth node is only a store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../operator/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
describe_copies "$W/read-only"
node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
! control || node s1 21 "$STORE"
init && deploy source n1 n2 n3 w1
! control || deploy s1
must at w1 wait >/dev/null
must mount_at job w1 --pin job
fill "$DATA/f" && publish 1002 && must snapshot
sleep 5

stop source n1 n2 n3
must rm -r "$W/var/source" "$W"/var/n?/catalog
start source n1 n2 n3
reads "$W/job/f" "$W/truth/1001/f" 60 || bug "nobody ended the pin, and its read gave: $WHY"
held "the pin reads"
