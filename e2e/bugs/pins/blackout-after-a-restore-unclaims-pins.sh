#!/bin/bash
# A name is started again after the backup, and all nodes are restored. Another name is made afresh. All nodes are then killed and started on the same disks.
# That is a fault, and must need no owner's word. In the control nothing was restored before.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
nodes=(catalog-{0,1,2} store-{0,1,2,3})
up --source synthetic:1k --stores 4 --workers 1
must within 60 sound
if ! control; then
	must on worker-0 pin nightly >/dev/null
	each kill "${nodes[@]}"
	for who in "${nodes[@]}"; do must cp -a "$LAB/data/$who" "$W/$who"; done
	each start "${nodes[@]}"
	must snap >/dev/null
	must on worker-0 unpin nightly >/dev/null
	must on worker-0 pin nightly >/dev/null
	must on worker-0 run --pin nightly --at "$W/at" -- true
	each kill "${nodes[@]}"
	for who in "${nodes[@]}"; do rm -r "${LAB:?}/data/$who" && must mv "$W/$who" "$LAB/data/$who"; done
	each start "${nodes[@]}"
fi
must on worker-0 pin --afresh --share job >/dev/null
must within 60 sound
sleep 10
must snap >/dev/null
each kill "${nodes[@]}"
each start "${nodes[@]}"
said=$(on worker-0 run --pin job --at "$W/at" -- true 2>&1) || bug "after a blackout, the job got: $said"
held "the pin outlasted the blackout"
