#!/bin/bash
# A `holds retire` that fails has retired nothing (HOLD1). The disk of source.dir stalls while the destination is down, and the command fails after 10 s.
# The destination is retired at the source's next start all the same. In the control the command isn't run.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
dir=$LAB/data/source
btrfs_source 300M
fill "$DATA/file"
small_up --source "btrfs:$DATA"
own_disk source 900M
must view job 0 --pin job
fill "$DATA/file" && must snap >/dev/null
sleep 3
must lab kill catalog-0
sleep 6
on_exit "fsfreeze -u $dir"
must fsfreeze -f "$dir"
control || said=$(LIMIT=25 on source holds retire destination 2>&1)
[ $? != 124 ] || held "the command waited for the disk"
must fsfreeze -u "$dir"
control || [[ $said == *"can't write"* ]] || held "the command said: $said"
within 30 eval '[[ $(problems) != *ledger* ]]' || bug "the disk is back, and status says [$(problems)]"
must lab kill source && must lab start source && must lab start catalog-0
fill "$DATA/file" && LIMIT=30 snap >/dev/null 2>&1
[[ $(problems) != *retired* ]] || bug "the command said [$said], but status now says [$(problems)]"
held "the destination stayed"
