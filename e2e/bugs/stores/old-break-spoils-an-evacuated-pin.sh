#!/bin/bash
# Two jobs pin one snapshot. One is evacuated; the other doesn't fit, so the operator breaks the hold, and ends that job. Later all
# catalog nodes are wiped. The evacuated pin comes back on its first hold, counts as broken, and is never evacuated again: it
# gets EIO for each file that changes from then on. Breaks PIN1, CAT8, HOLD9, HOLD11.
#   CONTROL=1   ends the large pin without breaking the hold
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/large" 1 100M
fill "$DATA/in" 10 100K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --hold-budget 1MB --store-capacity 60MB --stores 2 --catalogs 1 --workers 1 --rtt 2ms --pin-lifetime 20s
must view large 0 --pin large --subtree large
must view job 0 --pin job --subtree in
hold_of_job() { on catalog-0 pins --json | jq '.[] | select(.name == "job") | .hold'; }
moved() { [ "$(hold_of_job)" = 2 ]; }

rm -r "$DATA/large"
must snap >/dev/null # 2
within 90 moved || broken "the small pin wasn't evacuated"
only_large() { [ "$(on source holds --json | jq -c '[.[] | select(.number == 1) | .pins[].job]')" = '["large"]' ]; }
within 30 only_large || broken "the first hold should be the large pin's alone"
control || must on source holds break 1
must on worker-0 unmount "$W/large"
must on worker-0 unpin large
within 30 released 1 || broken "the first hold stays"

must lab wipe catalog-0
must lab start catalog-0
must on catalog-0 wait >/dev/null
fill "$DATA/in" 10 100K
must snap >/dev/null # 3
within 90 released 2 || broken "the second hold stays: $(problems)"
n=$(good "$W/job" "$W/sums")
[ "$n" = 10 ] || bug "the job had left its hold before that was broken, yet it reads $n of 10 files: $(head -n 1 "$W/errors")"
held "the job reads all 10 files"
