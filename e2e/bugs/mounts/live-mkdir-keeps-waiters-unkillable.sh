#!/bin/bash
# With the catalog node down, a mkdir waits and holds its directory's lock. A process that waits behind it can't be killed
# until the node is back. Breaks MOUNT9. The control kills the mkdir too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
mkdir -p "$DATA/lib/cache" && echo one >"$DATA/lib/other"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must view job 0
must test -d "$W/job/lib"
# This empties the agent's cache of listings.
lab kill worker-0
must lab start worker-0
lab kill catalog-0

background env LC_ALL=C mkdir "$W/job/lib/cache" 2>"$W/said"
maker=$!
sleep 1
background stat "$W/job/lib/other" >/dev/null
other=$!
sleep 1
if gone $maker || gone $other; then broken "the calls didn't wait"; fi
! control || kill -9 $maker
kill -9 $other
on_exit 'lab start catalog-0'
within 15 gone $other || bug "the killed process is still there"
held "the killed process has gone"
