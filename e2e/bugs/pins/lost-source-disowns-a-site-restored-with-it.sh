#!/bin/bash
# source.dir is lost, and the catalog node is restored at the same time from a backup whose head has since been released. The source says that
# this head isn't from its file system, so no job starts and cold reads wait, until `takeover`. Breaks SRC2, CAT18 and PIN1.
# With OLDER=1, source.dir is restored too, from an earlier backup than the node's. In the control a pin keeps the backup's head held.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
publish 2
must view job 0 --pin job
back_up source
publish 3
! control || must on worker-0 pin kept >/dev/null
back_up catalog-0
publish 4 && publish 5
control || must within 60 is_released 3

restore catalog-0
if [ -n "${OLDER:-}" ]; then restore source; else each wipe source; fi
each start source catalog-0
saw=$(LIMIT=60 job 1 -- cat "$W/at/version" 2>/dev/null)
said=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$saw" = 5 ] || bug "a new job got ${saw:-nothing in 60 s}, and a running job's cold read ${said:-waits}: $(problems)"
[ "$said" = 2 ] || bug "the running job's cold read gave: ${said:-no answer in 20 s}"
held "the site caught up by itself"
