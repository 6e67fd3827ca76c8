#!/bin/bash
# As recovery/pin-ends-with-both-catalogs-and-no-place-for-a-copy, with the stores down until the source could have begun again from
# snapshot 1, which the pin has for another tree. Breaks PIN1. In the control the stores stay up.
#   PLACE=lost   the second place is lost too
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/late.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*"
must view job 0 --pin job
fill "$DATA/f" && publish 1002
must snap >/dev/null

control || { each pause worker-0 && each kill store-0 store-1; }
each wipe source catalog-0
lose_place
each start source catalog-0
if ! control; then
	early_head 1 catalog-0
	each resume worker-0
	sleep 4 # The agent hands the pin back.
	each start store-0 store-1
fi
LIMIT=90 on worker-0 run --at "$W/at" -- cmp "$W/at/f" "$W/truth/1002/f" || bug "no new job reads the newest tree: $(problems catalog-0)"
old_pin_reads 1001
held "${WHY:-the pin reads}"
