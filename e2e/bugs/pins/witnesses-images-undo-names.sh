#!/bin/bash
# A name has one tree, and an ended name gives an error (PIN3, CAT4). Of seven stores only the five witnesses, with the catalog node, go back to images from after
# the last head. The link is cut. The two stores that kept their disks don't show it. The control only restarts the nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 7 --rtt 2ms
witnesses() { on catalog-0 status --json | jq -r '[.nodes[] | select(.role == "store")] | (map(select(.witness)) | select(. != [])) // .[:5] | .[].name'; }
for who in catalog-0 store-{0..6}; do own_disk "$who" 1200M && must on worker-0 pin "after-$who" >/dev/null; done
must on worker-0 pin old >/dev/null
must on worker-0 warm / >/dev/null
version 2 && must on worker-0 warm / >/dev/null
must within 60 sound
NODES="catalog-0 $(witnesses)"
each kill worker-1 $NODES
copy_disks img image $NODES
each start $NODES
must within 60 sound
must on worker-0 pin train --like old >/dev/null
must on worker-0 unpin old 2>/dev/null
[ "$(seen 0 --pin train)" = 1 ] || broken "the first step"
[ "$NODES" = "catalog-0 $(witnesses)" ] || broken "the witnesses have changed"
sleep 3

each kill worker-0 $NODES
must lab link cut >/dev/null
control || copy_disks image img $NODES
each start $NODES worker-1
must within 60 sound
named=$(seen 1 --pin train) ended=$(seen 1 --pin old)
[ "${named:-1} $ended" = "1 " ] || bug "train's first step saw version 1, and its next '$named'. An ended name gave '$ended'"
! control || [ -n "$named" ] || broken "no job starts"
held "no name was undone"
