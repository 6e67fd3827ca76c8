#!/bin/bash
# A site loses its catalog node and its store, and returns as NAME-xxxxxxxx. The old name is retired, as failures.md says. The site has the
# newest snapshot, and `farsnap wait` there never returns. Breaks TREE13. In the control the store keeps its disk, so the site keeps its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source && files "$DATA" 3
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE"
init && deploy source c1 s1
must at c1 wait >/dev/null
must within 60 well c1

stop c1 s1
rm -rf "$W/var/c1"
control || rm -rf "$W/var/s1"
start c1 s1
must at c1 wait --snapshot 1 >/dev/null
two_sites() { [ "$(at source status --json | jq '.source.destinations | length')" = 2 ]; }
control || { must within 60 two_sites && must at source holds retire destination >/dev/null; }
must snapshot
said=$(at c1 wait --timeout 20s 2>&1) || bug "the site has the newest snapshot, and wait says: $said"
held "wait returns"
