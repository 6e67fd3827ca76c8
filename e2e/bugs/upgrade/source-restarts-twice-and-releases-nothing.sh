#!/bin/bash
# During an upgrade from d25255d, the new source starts twice while the catalog nodes are down. No disk is lost or restored,
# so a snapshot that no pin needs must be released as usual.
#   FARSNAP_OLD=PATH   d25255d, already built; otherwise it is built from the checkout's history
#   CONTROL=1          the new source starts once
. "$(dirname "$0")/../lib.sh"
if [ -z "${FARSNAP_OLD:-}" ]; then
	FARSNAP_OLD=$W/old/farsnap
	{ mkdir "$W/old" && git archive d25255d | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build d25255d"
fi
. "$(dirname "$0")/../operator/common.bash"
NEW=$FARSNAP FARSNAP=$FARSNAP_OLD
holds() { at source holds --json | jq -r '[.[].number] | join(" ")'; }
head_number() { at w1 status --json | jq .head.number; }
only_head() { [ "$(holds)" = "$(head_number)" ]; }
has_taken() { [ "$(at source holds --json | jq '[.[].number] | max')" -gt "$1" ]; }

btrfs_source 1G
files "$DATA/d" 4
describe "$DATA"
node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$CATALOG"
worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
must snapshot
must within 30 only_head
HEAD=$(head_number)

stop w1 n1 n2 n3 source
FARSNAP=$NEW
start source
must within 30 has_taken "$HEAD" 2>/dev/null
control || { sleep 2 && stop source && start source; }
start n1 n2 n3 w1
must at w1 wait >/dev/null
must snapshot
within 30 only_head || bug "with no pin and the head at $(head_number), the source holds $(holds): $(problems n1)"
held "the source holds only the head"
