#!/bin/bash
# After an upgrade from c593eaaa, blocks move once, and what finds no room stays where it is. Then `status` is clean, no store is
# `copying`, and a machine may be stopped (UP4, UP6, OPS1). Two users' evacuated data takes 33% of four stores, of the 40% that it may.
# The stores have nothing else, and the upgrade has no fault. In the control that data takes 13%.
#   FARSNAP_OLD=PATH   c593eaaa, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release c593eaaa
must install -m 755 "$FARSNAP" "$W/earlier"
btrfs_source
files "$DATA/4001" 105 1000000 && files "$DATA/4002" 28 1000000
NODES=(c1 s1 s2 s3 s4) size=200
! control || size=500
SOURCE_KEYS='hold_budget = "1 MB"' describe "$DATA" && node c1 11 "$CATALOG"
for i in 1 2 3 4; do node s$i 2$i "store = '$size MB'"$'\nstore_cache = "8 MiB"'; done
worker w1
init && deploy source "${NODES[@]}" w1
must at w1 wait >/dev/null
must settle c1
one_hold() { [ "$(at source holds --json | jq length)" = 1 ]; }
for user in 4001 4002; do
	FARSNAP_CONFIG=$W/etc/w1/farsnap.toml must setpriv --reuid $user --regid $user --clear-groups env -C / "$W/earlier" pin job --subtree $user >/dev/null
	rm "$DATA/$user"/* && must snapshot && must within 60 one_hold
done
must settle c1
share() { at c1 status --json | jq '100 * .stores.kept_bytes / .stores.capacity_bytes | round'; }
before=$(share)

FARSNAP=$TESTED
stop source && start source
stop "${NODES[@]}" && start "${NODES[@]}"
stop w1 && start w1
began=$SECONDS
sleep 15
within "${WAIT:-120}" calm c1 ||
	bug "after $((SECONDS - began)) s the stores are $(states c1), and evacuated data has grown from $before% to $(share)%. status says: $(problems c1 | head -n 1)"
held "all is well after $((SECONDS - began)) s, and evacuated data takes $(share)%"
