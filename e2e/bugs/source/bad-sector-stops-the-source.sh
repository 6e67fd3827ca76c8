#!/bin/bash
# One sector of the catalog in source.dir gives EIO. The source never takes that for damage, so it never copies the tree
# back: no snapshot is made again, and sound files give EIO to jobs. Breaks SRC2, READ2, CAT18.
# In the control the same bytes are damaged, but the disk returns them without an error.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 600M
mkdir "$DATA/d"
(cd "$DATA/d" && for i in $(seq 5000); do echo "$i" >"f$i"; done)
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must view job 0 --pin job
checked_disk source
bad_sector source 10
must lab start source

must find "$DATA/d" -type f -exec chmod 640 {} +
LIMIT=20 snap >/dev/null 2>&1
within 60 eval 'LIMIT=20 snap >/dev/null 2>&1' && moved=yes || moved=no
failed=$(find "$W/job/d" -type f -print0 | timeout 100 xargs -0 -P 32 -n 50 cat 2>&1 >/dev/null | grep -c 'Input/output error')
[[ $moved = yes && $failed = 0 ]] ||
	bug "a new snapshot in 60 s: $moved; $failed of 5000 sound files gave EIO; status says: $(problems source)"
held "the source copied its catalog back, and all files read"
