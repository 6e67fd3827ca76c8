#!/bin/bash
# The catalog nodes are wiped, and `unpin --id` comes before any store or the source has answered them. It exits 0, and the
# pin's name is then free: a late worker of that job gets a newer tree. Breaks PIN3, TREE3.
#   CONTROL=1   the stores answer first
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --rtt 2ms
id=$(on worker-0 pin --json job | jq -er .id) || broken "no pin"
first=$(shown 0 --pin job)
each kill source $STORES
each wipe $CATALOGS
each start $CATALOGS
! control || { each start source $STORES; must within 60 is worker-0 'any(.name == "job")' pins; }
LIMIT=12 on worker-0 unpin --id "$id" >/dev/null 2>&1
status=$?
each start source $STORES
[ $status = 0 ] || held "unpin waited for the stores, or said that it had failed"
[ -n "$(LIMIT=60 shown 0)" ] || broken "no job starts"
sleep 3
late=$(shown 1 --pin job)
[ -z "$late" ] || bug "\`unpin\` exited 0, and a late worker got snapshot $late, where its job had $first"
held "the pin ended: $(cat "$W/said")"
