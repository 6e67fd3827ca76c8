#!/bin/bash
# The source has no copy of its catalog, and the disks of both reserves hang. They still answer, so each evacuated snapshot's hold
# waits for their trees, and no other store takes their place. Breaks HOLD9 and CAT17. In the control no disk hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
. "$(dirname "$0")/../pins/common.bash"
rescue_site --stores 4 --workers 1 --store-capacity 200MB
for i in 0 1 2 3; do own_disk store-$i 500M; done
block_the_copy

# evacuates N: pins snapshot N, changes its file, and waits for its hold to go.
evacuates() {
	fill file && publish "$1"
	must view "job$1" 0 --pin "job$1"
	fill file && publish $(($1 + 1))
	within 90 is source "all(.number != $1)" holds
}
must evacuates 2
two_reserves() { reserves=("$LAB"/data/store-*/reserve) && [ ${#reserves[@]} = 2 ]; }
must within 30 two_reserves

control || for reserve in "${reserves[@]}"; do
	on_exit "fsfreeze -u ${reserve%/*}"
	must fsfreeze -f "${reserve%/*}"
done
mkdir "$DATA/read" && for i in $(seq 40); do echo "$i" >"$DATA/read/$i"; done
publish 4
must job 0 -- grep -rc . "$W/at/read" >/dev/null # Every store has something to write.
evacuates 5 || bug "after 90 s the holds are $(on source holds --json | jq -c 'map({number, reasons})')"
held "the evacuated snapshot's hold went"
