#!/bin/bash
# Connections are reset now and then. `workers` lists one agent many times, and `verify` has lines for nodes that don't exist.
# Breaks OPS7 and OPS8. In the control nothing is reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
up --source synthetic:1k --catalogs 1 --stores 1 --workers 1

invented=0
for period in $(seq 40 69); do
	control || reset_every "$period" store-0
	for _ in 1 2 3; do
		[ "$(on catalog-0 verify --json 2>/dev/null | jq '[.results[] | select(.name == "store-0")] | length')" = 1 ] || invented=$((invented + 1))
	done
	control || stop_resets
done

control || reset_every 50 catalog-0
for _ in $(seq 30); do on worker-0 status >/dev/null; done
control || stop_resets
sleep 1
agents=$(on catalog-0 workers --json | jq length)
[ "$agents $invented" = "1 0" ] || bug "workers lists $agents for one agent, and $invented of 90 audits didn't name the store just once"
held "one agent is listed, and one store"
