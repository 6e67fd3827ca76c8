#!/bin/bash
# An evacuated pin loses one file to `holds break`, and goes on being evacuated. Later all catalog nodes are wiped. It comes back on its
# first hold, is never evacuated again, and gets EIO for each file that changes from then on. Breaks PIN1, CAT8, HOLD9.
#   CONTROL=1   breaks no hold
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/first" 1 5M
fill "$DATA/lost" 1 100K
fill "$DATA/in" 10 100K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --hold-budget 1MB --stores 1 --catalogs 1 --workers 1 --rtt 2ms --pin-lifetime 20s
must view job 0 --pin job
moved_to() { [ "$(on catalog-0 pins --json | jq '.[] | select(.name == "job") | .hold')" = "$1" ]; }
is_back() { moved_to 1 || moved_to 3; }

rm -r "$DATA/first"
must snap >/dev/null # 2
within 90 moved_to 2 || broken "the pin wasn't evacuated"
must lab kill store-0
rm -r "$DATA/lost"
must on source snapshot >/dev/null # 3
control || must on source holds break 2 >/dev/null
must lab start store-0
within 90 moved_to 3 || broken "the pin didn't move on"
within 30 released 2 || broken "the second hold stays"
control || [[ $(problems) = *"have lost files"* ]] || broken "the pin has lost nothing: $(problems)"

must on worker-0 run --at "$W/at" -- true # Any other job brings the store's copy of the pins up to date.
must lab pause worker-0 # The store hands the pin back first.
must lab wipe catalog-0
must lab start catalog-0
within 30 is_back || broken "the pin didn't come back"
must lab resume worker-0
must on catalog-0 wait >/dev/null
fill "$DATA/in" 10 100K
must snap >/dev/null # 4
within 90 released 3 || broken "the third hold stays: $(problems)"
n=$(good "$W/job/in" "$W/sums")
[ "$n" = 10 ] || bug "the job reads $n of the 10 files that the break had left it: $(head -n 1 "$W/errors")"
held "the job reads all 10 files"
