#!/bin/bash
# As pins/lost-source-disowns-a-site-restored-with-it, with a second site, from which the source recovers first. The restored site is then
# refused, and starts no job until `takeover`. Breaks SRC2, CAT18 and PIN1. In the control the second site calls last.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
second_site b
must within 60 head_is 1 worker-b
publish 2
must view job 0 --pin job
publish 3
back_up catalog-0
publish 4 && publish 5
must within 60 is_released 3
sleep 15 # The second site drops the trees that it no longer needs.

restore catalog-0
each wipe source
! control || kill -STOP "$(pid catalog-b)"
each start source
control || must within 90 head_is 6 worker-b
each start catalog-0
saw=$(LIMIT=60 job 1 -- cat "$W/at/version" 2>/dev/null)
kill -CONT "$(pid catalog-b)"
said=$(timeout -s KILL 20 cat "$W/job/version" 2>&1)
[ "$saw" = 5 ] || bug "a new job got ${saw:-nothing in 60 s}, and a running job's cold read ${said:-waits}: $(problems)"
[ "$said" = 2 ] || bug "the running job's cold read gave: ${said:-no answer in 20 s}"
held "the site caught up by itself"
