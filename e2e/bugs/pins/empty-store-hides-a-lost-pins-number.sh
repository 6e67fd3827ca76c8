#!/bin/bash
# As early-job-costs-a-lost-pin-its-number, but one store has lost its disk too, and answers first. The site passes for a new one,
# so the new job gets the old pin's number, and the old pin ends. Breaks PIN1. In the control nobody is late.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 30s --workers 2
must view job 0 --pin job
sleep 5

control || each pause worker-0 store-1
each wipe source catalog-0 store-0
fill "$DATA/f" && publish 1002
each start source catalog-0 store-0
control && sleep 10
must snap >/dev/null
background view early 1
early=$!
within 30 gone $early
each resume worker-0 store-1
wait $early || bug "the new job got no view: $(problems catalog-0)"
reads "$W/early/f" "$W/truth/1002/f" 60 || bug "the new job's read gave: $WHY"
reads "$W/job/f" "$W/truth/1001/f" 60 || bug "nobody ended the pin, and its read gave: $WHY"
held "both pins read"
