#!/bin/bash
# Ten jobs have each read 4% of a store's room, and have ended. A `warm` of 80% of it reads its list from a pipe, whose end comes late.
# It fetches before it has had the store give up the ended jobs' files, so it evicts its own, and fails. In the control the list ends at once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
for i in $(seq 10); do fill "$DATA/job$i" 4 1M; done
fill "$DATA/data" 80 1M
touch "$DATA/empty"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --store-capacity 100MiB --rtt 60ms
for i in $(seq 10); do must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/job$i/* >/dev/null"; done

came() { [ "$(cold_kb data/f80)" = 0 ]; }
list() {
	seq -f 'data/f%g' 80
	seq 20000 | sed 's/.*/empty/' # The agent gets a list in parts of 8,192 lines.
	control || within 300 came
}
list | on worker-0 warm --from - >"$W/said" 2>&1 && held "the files are warm"
cold=$(cold_kb data) && [ "$cold" -gt 0 ] && [ "$cold" -lt 40000 ] || broken "$(tail -n 1 "$W/said")"
bug "warm failed with $cold KiB cold, while the ended jobs have lost $(cold_kb 'job*')"
