#!/bin/bash
# The data is in a child, and the top dataset has a small refquota so that nobody fills it. Snapshots don't count against
# that, but free_floor takes it for the free space, and breaks a pinned hold in a nearly empty pool. The control has no refquota.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data; must zfs create tank/data/team
control || must zfs set refquota=20M tank/data
echo first >/tank/data/team/file
up tank/data
must source_setting 'free_floor = "100 MB"'
must view job
echo second >/tank/data/team/file
must snap
within 40 grep -q 'broke a hold' $LAB/logs/source.log
got=$(get $W/job/team/file)
[ "$got" = first ] || bug "with a floor of 100 MB and $(zfs list -Ho available tank/data/team) free, the job got: $got"
held "the job read its file"
SCRIPT
