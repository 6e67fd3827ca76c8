#!/bin/bash
# A rule that outgrows its room keeps those of its files that are unchanged (KEEP1, docs/warming.md). Here `mv incoming/* env/` brings one 2,000 files,
# or $FILES, and then the leader restarts. In the control their directory is moved.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 5 1M && mkdir "$DATA/incoming"
head -c 60000000 /dev/urandom | split -a 4 -b $((60000000 / ${FILES:-2000})) - "$DATA/incoming/x"
up --source "btrfs:$DATA" --store-capacity 64MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
if control; then must mv "$DATA/incoming" "$DATA/env/"; else must mv "$DATA"/incoming/* "$DATA/env/"; fi
must snap >/dev/null
for when in "at first" "under the next leader"; do
	must within 90 eval '[ "$(state_of /env)" = unfit ]'
	sleep 5 # The leader counts it again, and records its room.
	must on worker-0 evict env >/dev/null 2>&1
	[ "$(missing 'env/f*')" = 0 ] || bug "$when, evict drops $(missing 'env/f*') bytes that the rule had"
	[ "$when" != "at first" ] || { must lab kill catalog-0 && must lab start catalog-0; }
done
held "the rule keeps what it had"
