#!/bin/bash
# All catalog nodes are wiped and started again. `pins` succeeds and lists nothing, though the stores are about to hand
# a live pin back. The control restarts the catalog nodes with their disks.
. "$(dirname "$0")/../lib.sh"
catalogs() {
	local n ids=()
	for n in 0 1 2; do lab "$1" catalog-$n & ids+=($!); done
	for n in "${ids[@]}"; do must wait "$n"; done
}
up --source synthetic:1k --workers 4

must on worker-0 pin job >/dev/null
for _ in 1 2 3; do
	if control; then catalogs kill; else catalogs wipe; fi
	calls=()
	for n in $(seq 16); do
		on "worker-$((n % 4))" pins --json >"$W/listed-$n" 2>/dev/null &
		calls[n]=$!
		sleep 0.05
	done
	catalogs start
	for n in "${!calls[@]}"; do
		! wait "${calls[n]}" || grep -q '"job"' "$W/listed-$n" || bug "pins succeeded without the live pin"
	done
	must on worker-0 run --at "$W/at" --pin job -- true
done
held "every list had the live pin"
