#!/bin/bash
# source.dir is lost after `holds retire`. The retired destination still calls, and is served again without a takeover.
# Breaks HOLD14. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source
fill "$DATA/f"
small_up --source "btrfs:$DATA" --stores 1
second_site other
within 30 head_is 1 worker-b || broken "the second site has no head"
must on source holds retire other >/dev/null
fill "$DATA/f" && must snap >/dev/null
head_is 2 worker-b && broken "the retired site got a snapshot"

if control; then lab kill source; else lab wipe source; fi
must lab start source
fill "$DATA/later" && must snap >/dev/null
within 20 head_is 3 worker-b || held "the retired site stayed at snapshot $(head_number worker-b)"
must view job b
reads "$W/job/later" "$DATA/later" 20 && WHY="it read a file that was made after its retirement"
bug "the retired site got snapshot $(head_number worker-b): $WHY"
