#!/bin/bash
# Other files have left the stores' disks less room than their capacity. An evacuation that doesn't fit takes all of that
# room and never gives it back, so nothing else stays hydrated, and no other pin is evacuated. Breaks STORE13, HOLD9, READ4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/large" 120 1M
fill "$DATA/small" 8 1M
fill "$DATA/read" 16 1M
sums "$DATA/read" >"$W/sums"
capacity=500MB
control && capacity=90MB
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --stores 2 --rtt 5ms --store-capacity $capacity --neighbours=false
for store in store-0 store-1; do
	own_disk $store 700M
	free=$(df -B1 --output=avail "$LAB/data/$store" | tail -n 1)
	must fallocate -l $((free - 100000000)) "$LAB/data/$store/other-files"
done
must settle

must on worker-0 pin large --subtree large >/dev/null
rm -r "$DATA/large"
must snap >/dev/null
failed() { [[ $(problems) = *"can't evacuate snapshot 1"* ]]; }
must within 40 failed

must on worker-0 pin small --subtree small >/dev/null
rm -r "$DATA/small"
must snap >/dev/null
moved() { on catalog-0 pins --json | jq -e '.[] | select(.name == "small") | .hold > .snapshot.number' >/dev/null; }
evacuated=was
within 45 moved || evacuated="wasn't"

must view first 0 --subtree read
must view second 1 --subtree read
cold=$(good "$W/first" "$W/sums" 25)
must lab link cut
again=$(good_at_once "$W/second" "$W/sums" 10)
[ "$evacuated $cold $again" = "was 16 16" ] ||
	bug "$(kept_mb) of the stores' 200 MB stay kept: a pin of 8 MiB $evacuated evacuated, a job read $cold of 16 files, and $again stayed hydrated"
held "the small pin was evacuated, and what a job read stayed hydrated"
