#!/bin/bash
# The leader restarts while it evacuates a pin that doesn't fit. Nobody gives up that attempt's labels, so they fill
# the user's share, and their small pin is never evacuated. Breaks HOLD8, HOLD9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/large" 1 100M
fill "$DATA/small" 15 1M
up --source "btrfs:$DATA" --hold-budget 1MB --store-capacity 60MB --stores 2 --catalogs 1 --rate 20Mbit
must on worker-0 pin large --subtree large >/dev/null
rm -r "$DATA/large"
must snap >/dev/null
some_kept() { [ "$(kept_mb)" -ge 20 ]; }
must within 60 some_kept
control || { must lab kill catalog-0 && must lab start catalog-0; }
says_full() { problems | grep -q 'share\|room'; }
within 90 says_full || broken "the large pin shouldn't fit"

must on worker-0 pin small --subtree small >/dev/null
rm -r "$DATA/small"
must snap >/dev/null
moved() { [ "$(on catalog-0 pins --json | jq '.[] | select(.name == "small") | .hold')" = 3 ]; }
within 80 moved || bug "no pin is evacuated, yet $(kept_mb) MB are kept, and a pin that would fit is refused: $(problems)"
held "the small pin was evacuated"
