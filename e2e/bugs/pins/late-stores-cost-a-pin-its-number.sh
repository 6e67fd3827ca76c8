#!/bin/bash
# A `directory` source has no place for a copy of its catalog. source.dir and the catalog node are lost, and the stores answer
# 5 s late. In about half of the runs the new tree gets a live pin's number, and that pin ends, though two stores have its tree. Breaks PIN1.
# In the control they answer at once, and the snapshot is asked for later.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
fill "$DATA/f" && must cp "$DATA/f" "$W/expected"
publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 30s
must view job 0 --pin job
fill "$DATA/f" && sleep 10

must lab wipe source
must lab wipe catalog-0
publish 1002
control || for store in store-0 store-1; do must lab pause $store; done
must lab start source
must lab start catalog-0
control && sleep 10
background on source snapshot >/dev/null 2>&1
sleep 5
for store in store-0 store-1; do must lab resume $store; done
LIMIT=90 on worker-0 run --at "$W/at" -- true || broken "no job starts"
reads "$W/job/f" "$W/expected" 60 || bug "the pin's read gave: $WHY"
held "the pin reads"
