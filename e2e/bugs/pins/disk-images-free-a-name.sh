#!/bin/bash
# Images of the whole disks of the catalog node and the store are put back, with the link up. Since they were taken, one name was ended
# and another made, and the worker that knew is off. Neither may give a job a tree. Breaks TREE3, PIN3. The control only restarts the nodes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
NODES="catalog-0 store-0"
for who in $NODES; do
	own_disk "$who" 1500M
	must on worker-0 pin "after-$who" >/dev/null # The store has its copy again.
done
# restart_with FROM TO: copies each node's disk from one suffix to the other while it is down.
restart_with() {
	each kill $NODES
	for who in $NODES; do
		must umount "$LAB/data/$who"
		control || must cp --remove-destination --sparse=always "$LAB/data/$who.$1" "$LAB/data/$who.$2"
		must mount -o loop "$LAB/data/$who.img" "$LAB/data/$who"
	done
	each start $NODES
}
restart_with img image
must on worker-0 unpin after-store-0 2>/dev/null
must on worker-0 pin train >/dev/null
publish 2

each kill worker-0
restart_with image img
[ "$(LIMIT=60 shown 1)" = 2 ] || broken "no job starts: $(cat "$W/said")"
[ "$(shown 1 --pin train)" != 2 ] || bug "the name that was made gives a second tree"
[ -z "$(shown 1 --pin after-store-0)" ] || bug "the pin that was ended is live again"
held "$(cat "$W/said")"
