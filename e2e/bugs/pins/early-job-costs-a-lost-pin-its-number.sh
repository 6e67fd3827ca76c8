#!/bin/bash
# As late-stores-cost-a-pin-its-number, with the pin's worker late too. Meanwhile a job on another worker asks for a view, and
# pins the new tree under the old pin's number. The old pin ends. Breaks PIN1. In the control nobody is late.
#   PLACE=lost   the second place is lost too
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/late.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 30s --workers 2
must view job 0 --pin job
sleep 5

control || each pause worker-0 store-0 store-1
each wipe source catalog-0
lose_place
fill "$DATA/f" && publish 1002
each start source catalog-0
control && sleep 10
! place_is_lost || early_head 1 catalog-0
LIMIT=40 snap >/dev/null
applied=$?
background view early 1
early=$!
sleep 3
each resume worker-0 store-0 store-1
wait $early || bug "the new job got no view: $(problems catalog-0)"
# Until the second snapshot is applied, the first is still the head.
copy=$(! place_is_lost && [ $applied != 0 ] && is worker-1 '[.. | .snapshot?.uuid? // empty] | length > 1 and (unique | length == 1)' pins && echo 1001 || echo 1002)
reads "$W/early/f" "$W/truth/$copy/f" 60 || bug "the new job's read gave: $WHY"
old_pin_reads 1001
held "both pins read${WHY:+, or the old one gave: $WHY}"
