#!/bin/bash
# An agent misses the end of its pin, and the name is made again. After a restore, that agent's
# word must not give the later pin's job the earlier tree, though the worker that had it is off.
# The control leaves the name on its first pin.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 3 --rtt 2ms
must view stale 0 --pin train
back_up catalog-0 store-0
each pause worker-0
publish 2
control || { must on worker-1 unpin train && must on worker-1 pin train; } >/dev/null
had=$(shown 1 --pin train)
each kill worker-1
restore catalog-0 store-0
each start catalog-0 store-0
must within 60 is worker-2 '.[0].unclaimed' pins
each resume worker-0

if control; then
	must on worker-2 pin train --claim "$had" >/dev/null
	[ "$(shown 2 --pin train)" = "$had" ] || bug "the claim didn't open the name: $(cat "$W/said")"
	held "its owner claimed the pin"
fi
within 40 is worker-2 '.[0].unclaimed | not' pins
for worker in 0 2 1; do
	[ $worker != 1 ] || each start worker-1
	got=$(shown $worker --pin train)
	[ -z "$got" ] || bug "the job had snapshot $had, and gets $got on another agent's word"
	grep -q 'is unclaimed' "$W/said" || bug "worker $worker wasn't refused: $(cat "$W/said")"
done
grep -q 'a later pin' "$W/said" || bug "the refusal doesn't say why: $(cat "$W/said")"
ls "$W/stale" >/dev/null || bug "the agent's own view has ended"
held "the name stayed closed"
