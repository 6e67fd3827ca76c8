#!/bin/bash
# A rule's files are fetched in each new snapshot, and the oldest rule has its room first (KEEP1, KEEP4). One store of five is retired, so the newer of two rules
# is unfit. `fitLocked` still takes its whole promise from `unpromised`, so the older one, which needs just over half of the room, can't grow by one
# small file. It fetches nothing from then on. In the control the newer rule is removed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/older" 57 1M && fill "$DATA/newer" 64 1M
up --source "btrfs:$DATA" --store-capacity 128MiB --stores 5 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must within 60 eval 'on worker-0 keep --list --json | jq -e ".room_bytes > 126 * 1048576" >/dev/null'
for rule in older newer; do must on worker-0 keep --wait $rule >/dev/null; done
must on catalog-0 retire store-4 >/dev/null
must within 90 eval '[ "$(state_of /older) $(state_of /newer)" = "kept unfit" ]'
! control || must on worker-0 keep --remove /newer >/dev/null
fill "$DATA/older/more" 1 100K && must snap >/dev/null
within 20 eval '[ "$(missing older)" = 0 ]' || [ "$(state_of /older)" != unfit ] ||
	bug "the older rule needs 57 of 102 MiB, but is unfit, and lacks $(missing older) bytes"
held "the older rule follows the new snapshot"
