#!/bin/bash
# source.dir, the catalog node and the store are all lost, and the only worker that knew a name is off. Its job's next step
# must get no newer tree, while shells and jobs without a name go on. Breaks TREE3, PIN3. In the control the store keeps its disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
[ "$(shown 0 --pin train)" = 1 ] || broken "the first step"
publish 2

each kill worker-0
each wipe source catalog-0 worker-1
control || each wipe store-0
each start source catalog-0 store-0 worker-1
[ -n "$(LIMIT=90 shown 1)" ] || broken "no job starts: $(cat "$W/said")"
got=$(shown 1 --pin train)
[ "${got:-1}" = 1 ] || bug "under one name, the first step got snapshot 1 and the next $got"
[ -n "$got" ] || { ! control && grep -q afresh "$W/said"; } || bug "the next step gave: $(cat "$W/said")"
said=$(SHELL=/bin/true on worker-1 shell 2>&1) || bug "a shell gave: $said"
held "the next step got ${got:-a refusal}"
