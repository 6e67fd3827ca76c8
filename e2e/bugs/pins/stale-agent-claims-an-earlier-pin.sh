#!/bin/bash
# An agent misses the end of its pin, and the name is made again. After a restore, that agent's
# word must not give the later pin's job the earlier tree. The control leaves the name on its first pin.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
must view stale 0 --pin train
back_up catalog-0 store-0
each pause worker-0
publish 2
control || { must on worker-1 unpin train && must on worker-1 pin train; } >/dev/null
had=$(shown 1 --pin train)
restore catalog-0 store-0
each start catalog-0 store-0
must within 60 is worker-1 '.[0].unclaimed' pins
each resume worker-0

within 40 is worker-1 '.[0].unclaimed | not' pins
got=$(shown 1 --pin train)
if control; then
	[ "$got" = "$had" ] || bug "the agent didn't claim its pin: $(cat "$W/said")"
	held "the agent claimed its pin"
fi
[ -z "$got" ] || bug "the job had snapshot $had, and gets $got on another agent's word"
grep -q 'a later pin' "$W/said" || bug "the refusal doesn't say why: $(cat "$W/said")"
held "the name stayed closed"
