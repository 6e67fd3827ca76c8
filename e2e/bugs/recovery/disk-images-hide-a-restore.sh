#!/bin/bash
# Images of the whole disks of the catalog node and the store are put back, with the link cut and the one worker that saw the
# newer snapshot off. A new job on the idle worker gets their snapshot, unless its agent was told of the newer. Breaks B2, TREE4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo 1 >"$DATA/version"
up --source "btrfs:$DATA" --catalogs 1 --stores 1
NODES="catalog-0 store-0"
for who in $NODES; do
	own_disk "$who" 1500M
	must on worker-0 pin "after-$who" >/dev/null # The store has its copy again.
done

each kill $NODES
for who in $NODES; do
	must umount "$LAB/data/$who"
	must cp --sparse=always "$LAB/data/$who.img" "$W/image-$who"
	must mount -o loop "$LAB/data/$who.img" "$LAB/data/$who"
done
each start $NODES
publish 2
newer=$(shown 0)
[ -n "$newer" ] || broken "the first job didn't start"

each kill worker-0 $NODES
must lab link cut >/dev/null
for who in $NODES; do
	must umount "$LAB/data/$who"
	control || must mv "$W/image-$who" "$LAB/data/$who.img"
	must mount -o loop "$LAB/data/$who.img" "$LAB/data/$who"
done
each start $NODES
got=$(shown 1)
[ "${got:-$newer}" -ge "$newer" ] || bug "a job saw snapshot $newer; on the images a new job got snapshot $got"
held "a job saw snapshot $newer; the next got ${got:-none, and waited}"
