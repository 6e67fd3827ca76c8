#!/bin/bash
# source.dir and one site's catalog node are restored. The source recovers from a second site, and restarts. The restored site is then
# refused, and starts no job until `takeover`. Breaks SRC2 and CAT18. In the control the source doesn't restart.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../recovery/common.bash"
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --rtt 2ms
second_site b
must within 60 head_is 1 worker-b
must snap >/dev/null
back_up source
publish 3
back_up catalog-0
publish 4 && publish 5
must within 60 is_released 3
sleep 15 # The second site drops the trees that it no longer needs.

restore catalog-0 source
each start source
must within 90 head_is 6 worker-b
control || { each kill source && each start source; }
each start catalog-0
saw=$(LIMIT=60 job 1 -- cat "$W/at/version" 2>/dev/null)
[ "$saw" = 5 ] || bug "a new job got ${saw:-nothing in 60 s}: $(problems)"
held "the site caught up by itself"
