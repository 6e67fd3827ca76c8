#!/bin/bash
# Connections to one store are reset now and then. `status` says that it is down, and `retire --dead` gives it up with its data.
# Breaks OPS1 and CAT13. In the control nothing is reset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
up --source synthetic:1k --catalogs 1 --stores 3 --workers 1
state() { on worker-0 status --json | jq -r '.nodes[] | select(.name == "store-0") | .state'; }

control || reset_every 60 store-0
down=0
for _ in $(seq 60); do
	[[ $(state) =~ serving|copying ]] || down=$((down + 1))
done
for i in $(seq 40); do
	said=$(on catalog-0 retire --dead store-0 2>&1) && bug "status called a live store down in $down of 60 reports, and retire --dead gave it up at try $i"
	[[ $said = *"isn't dead"* ]] || broken "retire said: $said"
done
[ $down = 0 ] || bug "status called a live store down in $down of 60 reports"
held "status always heard the store, and retire --dead always refused"
