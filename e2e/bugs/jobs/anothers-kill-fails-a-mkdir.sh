#!/bin/bash
# With the catalog node down, a job's mkdir of a directory that exists waits, as `try: mkdir / except FileExistsError` does.
# Another process, which waits to look up a name beside it, is killed. The mkdir then fails at once with EROFS, and not with EEXIST
# when the node is back. Breaks READ2, MOUNT17.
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
control || kill -9 $other
within 10 gone $maker
must lab start catalog-0
within 60 gone $maker || broken "the mkdir didn't end"
grep -q 'File exists' "$W/said" || bug "the directory exists, but mkdir said: $(sed 's/.*: //' "$W/said")"
held "mkdir waited, and said that the directory exists"
