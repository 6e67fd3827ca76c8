#!/bin/bash
# One store of three is down from before a backup until the other nodes are restored from it. In between, with the link cut, a job names
# its pin, and its worker is then off. Its next step must get no newer tree. Breaks TREE3, PIN3. The control only restarts the nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --rtt 2ms
NODES="catalog-0 store-0 store-1"
must on worker-1 pin first >/dev/null
must within 30 test -s "$LAB/data/store-2/witness.json"
each kill store-2
must lab link cut >/dev/null
back_up $NODES
[ "$(shown 0 --pin train)" = 1 ] || broken "the first step"

each kill worker-0 $NODES
control || restore $NODES
must lab link heal >/dev/null
each start store-2 $NODES
publish 2
got=$(shown 1 --pin train)
[ "${got:-1}" = 1 ] || bug "under one name, the first step got snapshot 1 and the next $got"
[ -n "$got" ] || { ! control && grep -q -e --afresh "$W/said"; } || bug "the next step gave: $(cat "$W/said")"
held "the next step got ${got:-a refusal}"
