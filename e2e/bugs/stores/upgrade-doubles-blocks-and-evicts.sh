#!/bin/bash
# After an upgrade from c593eaaa, blocks move once and stay readable, and nothing is evicted for them (UP2, UP4).
# Six stores are 60% full, and `read_rate` is set for the recheck, as the changelog suggests. While the recheck lasts, a job reads
# files for another 20%. Files that were hydrated before the upgrade must still be. In the control the job comes after the recheck.
#   FARSNAP_OLD=PATH   c593eaaa, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release c593eaaa
btrfs_source
files "$DATA/hot" 180 1000000 && files "$DATA/new" 60 1000000
NODES=(c1 s1 s2 s3 s4 s5 s6)
describe "$DATA" && node c1 11 "$CATALOG"
for i in 1 2 3 4 5 6; do node s$i 2$i $'store = "100 MB"\nstore_cache = "8 MiB"'; done
worker w1
init && deploy source "${NODES[@]}" w1
must at w1 wait >/dev/null
must settle c1
must at w1 warm hot >/dev/null
must settle c1
used() { at c1 status --json | jq '100 * .stores.used_bytes / .stores.capacity_bytes | floor'; }
before=$(used)

FARSNAP=$TESTED
control || must sed -i "/^\[source\]/a read_rate = '4 MB/s'" "$W/etc/source/farsnap.toml"
stop source && start source
stop "${NODES[@]}" && start "${NODES[@]}"
stop w1 && start w1
must within 90 well c1
! control || must settle c1
sleep 5
after=$(used) state=$(states c1)
[ "$(cold_bytes w1 hot)" = 0 ] || bug "the upgrade alone lost $(cold_bytes w1 hot) hydrated bytes"

# shellcheck disable=SC2016 # The job expands it.
LIMIT=120 must at w1 run --at "$W/at" -- sh -c 'cat "$0"/new/* >/dev/null' "$W/at" 2>/dev/null
lift_cap
must settle c1
lost=$(cold_bytes w1 hot)
[ "$lost" = 0 ] || bug "$lost hydrated bytes are on no store, though the stores are only $(used)% full. They were $before% full before the upgrade, and $after% while $state"
held "nothing was evicted. The stores were $before% full, then $after%, and are $(used)%"
