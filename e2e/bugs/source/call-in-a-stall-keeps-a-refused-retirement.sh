#!/bin/bash
# refused-retirement-starts-at-a-restart.sh, but the destination calls after the refusal, and is down again before the disk is back (HOLD1).
# It is retired at the source's next start. In the control it doesn't call.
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
said=$(LIMIT=25 on source holds retire destination 2>&1)
[ $? != 124 ] || held "the command waited for the disk"
control || { must lab start catalog-0 && sleep 8 && must lab kill catalog-0 && sleep 1; }
must fsfreeze -u "$dir"
[[ $said == *"can't write"* ]] || held "the command said: $said"
within 30 eval '[[ $(problems) != *ledger* ]]' || bug "the disk is back, and status says [$(problems)]"
must lab kill source && must lab start source && must lab start catalog-0
fill "$DATA/file" && LIMIT=30 snap >/dev/null 2>&1
[[ $(problems) != *retired* ]] || bug "the command said [$said], but status now says [$(problems)]"
held "the destination stayed"
