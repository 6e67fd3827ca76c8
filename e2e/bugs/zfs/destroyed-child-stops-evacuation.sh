#!/bin/bash
# A child is destroyed by the recipe of zfs.md, which should cost a pin only that child's cold files. The pin is then
# never evacuated, and its hold stays over the budget. The control deletes the child's file and leaves the dataset.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data; must zfs create tank/data/old
echo cold >/tank/data/old/file
must head -c 4000000 /dev/urandom >/tank/data/big; want=$(md5sum </tank/data/big)
up tank/data --hold-budget 1MB
must on worker-0 pin job
first=$(zfs list -Ho name -t snapshot -d 1 tank/data)
if control; then
	rm /tank/data/old/file
else
	zfs list -Ho name -t snapshot -r tank/data/old | while read -r snapshot; do
		zfs holds -H "$snapshot" | cut -f 2 | grep ^farsnap: | xargs -r -I TAG zfs release TAG "$snapshot"
	done
	must within 30 zfs destroy -r tank/data/old
fi
must head -c 4000000 /dev/urandom >/tank/data/big
must snap
released() { ! zfs list "$first" >/dev/null 2>&1; }
within 100 released || bug "after 100 s over the budget, the pin's snapshot is still held: $(grep evacuate $LAB/logs/catalog-0.log | tail -n 1)"
must view job --pin job
[ "$(timeout 60 md5sum <$W/job/big)" = "$want" ] || bug "the pin has lost a file of the top dataset"
held "the pin was evacuated, and its snapshot went"
SCRIPT
