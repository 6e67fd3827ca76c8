#!/bin/bash
# A rule that outgrows its room keeps the files that it had (KEEP1, KEEP5). Here a large directory is moved into one, and a link in another
# is pointed at it. Neither rule then protects anything, also under the next leader. In the control the rules grow by new files.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
fill "$DATA/env" 5 1M && fill "$DATA/tools" 5 1M && fill "$DATA/first" 1 1M && fill "$DATA/large" 8 5M
ln -s first "$DATA/current"
up --source "btrfs:$DATA" --store-capacity 64MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null
must on worker-0 keep --wait env >/dev/null
must on worker-0 keep --wait --name linked tools current >/dev/null
if control; then
	fill "$DATA/env/large" 8 5M && fill "$DATA/first" 8 5M
else
	must mv "$DATA/large" "$DATA/env/" && must ln -sfn env/large "$DATA/current"
fi
must snap >/dev/null

for when in "at first" "under the next leader"; do
	must within 90 eval '[ "$(state_of /env) $(state_of linked)" = "unfit unfit" ]'
	sleep 5 # The leader counts them again, and records their room.
	must on worker-0 evict env tools >/dev/null 2>&1
	moved=$(missing 'env/f*') linked=$(missing tools)
	[ "$moved $linked" = "0 0" ] || bug "$when, evict drops $moved bytes of the rule with the move, and $linked of that with the link"
	[ "$when" != "at first" ] || { must lab kill catalog-0 && must lab start catalog-0; }
done
held "both rules keep what they had"
