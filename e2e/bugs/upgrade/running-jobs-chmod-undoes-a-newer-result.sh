#!/bin/bash
# "A `chmod` takes nothing of another's contents" (writable.md), and running jobs outlast an upgrade (CHANGELOG.md). A job with a kept DIR runs
# while the site is upgraded from ca881442. A new job then saves a new result there, and the first only changes that file's mode, and ends.
# Both succeed, and DIR has the old contents again. In the control the site is upgraded before the first job.
# Cause: a baseline of format 1 has only each file's inode and ctime, so the new agent takes any change of ctime for new contents.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release ca881442 "${FARSNAP_OLD:-}"
btrfs_source 500M
echo input >"$DATA/input"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 2 --rtt 2ms
must on worker-0 pin p >/dev/null
writes() { LIMIT=600 job "$1" --pin p --writable="$W/kept" --writable-size 64MiB -- sh -c "cd $W/at && $2"; }
upgraded() { upgrade && each start all && must on worker-0 wait >/dev/null; }
must writes 0 'echo old >result'
! control || upgraded

background writes 0 "touch $W/begun; while [ -d $W ] && [ ! -e $W/go ]; do sleep 0.2; done; chmod 600 result"
first=$!
must within 120 test -e "$W/begun"
control || upgraded
must writes 1 'echo new >result'
must grep -qx new "$W/kept/result"
touch "$W/go"
wait "$first"
status=$?
grep -qx new "$W/kept/result" || bug "a job that only ran chmod gave status $status, and the other's saved result is '$(cat "$W/kept/result")' again"
held "the newer result stays"
