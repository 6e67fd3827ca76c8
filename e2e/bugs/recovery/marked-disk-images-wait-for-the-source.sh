#!/bin/bash
# As disk-images-hide-a-restore.sh, but the second worker is off until the restore, so it was never told of the newer head.
# The operator follows the steps in docs/failures.md, and no job may get the images' snapshot. Breaks B2, TREE4.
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

each kill worker-1 $NODES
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
must env -C "$LAB/data/store-0" sh -c 'cp -p witness.json witness.new && mv witness.new witness.json'
each start worker-1 $NODES
got=$(LIMIT=15 shown 1)
[ "${got:-$newer}" -ge "$newer" ] || bug "a job saw snapshot $newer; on the images a new job got snapshot $got"
must lab link heal >/dev/null
[ "$(LIMIT=60 shown 1)" = "$newer" ] || bug "with the link back, a job gets: $(cat "$W/said")"
held "the job waited for the source, and got snapshot $newer"
