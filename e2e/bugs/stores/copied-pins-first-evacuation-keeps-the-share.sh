#!/bin/bash
# An evacuation that doesn't fit gives its room back, and blocks no other pin's (STORE24). A pin that was never evacuated is copied
# with --like after the catalog node has restarted, and then more of its files change than fit. What the attempt fetched stays
# and fills the user's share, so their small pin is never evacuated. The control leaves out the restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
hold_of() { on catalog-0 pins --json | jq --arg name "$1" '.[] | select(.name == $name) | .hold'; }
is_on() { [ "$(hold_of "$1")" = "$2" ]; }
report() { on catalog-0 status --json | jq -r "$1"; }
btrfs_source 1G
fill "$DATA/large" 1 100M && fill "$DATA/small" 15 1M
up --source "btrfs:$DATA" --hold-budget 1MB --store-capacity 60MB --stores 2 --catalogs 1 --workers 1 --rtt 2ms 2>/dev/null # One user's share is 18 MB of each.
must on worker-0 pin large --subtree large >/dev/null
control || { lab kill catalog-0 && must lab start catalog-0; }
must on worker-0 pin rerun --like large >/dev/null

rm -r "${DATA:?}/large" && must snap >/dev/null
within 30 eval 'report ".problems[].what" | grep -q "share\|room"' || broken "the large pins shouldn't fit"
must on worker-0 pin small --subtree small >/dev/null
rm -r "${DATA:?}/small" && must snap >/dev/null
within 100 is_on small 3 || bug "no file has been evacuated, yet the stores keep $(report '.stores.kept_bytes / 1e6 | floor') MB, and a pin that would fit is still on hold $(hold_of small)"
held "the small pin was evacuated"
