#!/bin/bash
# A site with one store is over its budget. The hold must stay, and `status` and `doctor` must name a remedy that works.
# The control accepts one copy from the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
btrfs_source 1G
fill "$DATA/in" 40 128K
sums "$DATA/in" >"$W/sums"
flags=()
! control || flags=(--accept-one-copy)
must "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms --hold-budget 1MB "${flags[@]}" >/dev/null
must view job 0 --pin job
fill "$DATA/in" 40 128K
must snap >/dev/null
explains() { on "$1" status --json | jq -r '.problems[].remedy' | grep -q accept_one_copy; }
if ! control; then
	for who in worker-0 source; do within 60 explains $who || bug "status at $who has: $(on $who status --json | jq -c .problems)"; done
	on catalog-0 doctor | grep -q accept_one_copy || bug "doctor doesn't name the setting"
	! released 1 on source || bug "the hold went"
	lab kill catalog-0
	must sed -i '/^\[destination\]/a accept_one_copy = true' "$LAB/catalog-0.toml"
	must lab start catalog-0
fi
within 90 released 1 on source || bug "the hold stays, though the site accepts one copy"
! explains worker-0 || bug "status still asks for the setting"
n=$(good "$W/job/in" "$W/sums" 60)
[ "$n" = 40 ] || bug "$n of 40 evacuated files read"
held "the hold went only once the site accepted one copy"
