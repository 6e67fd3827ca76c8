#!/bin/bash
# A rule that outgrows its room keeps those of its files that are unchanged, and rules outlive a wipe of the catalog nodes (KEEP1, docs/warming.md). `mv incoming/* env/`
# brings one 2,000 files. The catalog node then gets an empty disk. Its tree came in one piece, so `LinkedAfter` takes every name for new, and the rule keeps nothing.
# In the control their directory is moved.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 5 1M && mkdir "$DATA/incoming"
head -c 60000000 /dev/urandom | split -a 4 -b 30000 - "$DATA/incoming/x"
up --source "btrfs:$DATA" --store-capacity 64MB --stores 1 --catalogs "${NODES:-1}" --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
if control; then must mv "$DATA/incoming" "$DATA/env/"; else must mv "$DATA"/incoming/* "$DATA/env/"; fi
must snap >/dev/null
stays() {
	must within 90 eval '[ "$(state_of /env)" = unfit ]'
	sleep 5 # The leader counts it again, and records its room.
	must on worker-0 evict env >/dev/null 2>&1 # It spares kept files, as full stores do.
	[ "$(missing 'env/f*')" = 0 ]
}
stays || broken "the rule lost its files at once"
for ((i = 0; i < ${NODES:-1}; i++)); do
	must lab wipe "catalog-$i" && must lab start "catalog-$i"
	must within 90 eval 'on worker-0 status --json 2>/dev/null | jq -e "[.nodes[].state] - [\"leader\", \"follower\", \"serving\"] == []" >/dev/null'
	stays || bug "with a new disk in catalog-$i, evict drops $(missing 'env/f*') bytes that the rule had"
done
held "the rule keeps what it had"
