#!/bin/bash
# What is left of K25. With the catalog node down, two processes look up one name in a view that has a long `--read-timeout`.
# The second can't be killed until the first has failed. Breaks MOUNT9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/lib" 1 10
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must view job 0 --read-timeout "$(control && echo 0s || echo 10m)"
must test -d "$W/job/lib"
# This empties the agent's cache of listings.
lab kill worker-0
must lab start worker-0
lab kill catalog-0

background stat "$W/job/lib/f0" >/dev/null
sleep 1
background stat "$W/job/lib/f0" >/dev/null
second=$!
sleep 1
! gone $second || broken "the lookup didn't wait"
kill -9 $second
within 20 gone $second || bug "20 s after SIGKILL the second process is still there"
held "the second process could be killed"
