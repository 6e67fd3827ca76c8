#!/bin/bash
# With the catalog nodes down, one process waits to list a directory. Another opens a file there with O_CREAT, as lock files and SQLite do.
# It waits for the directory's lock beyond SIGKILL, for as long as the outage lasts. Breaks MOUNT9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/a/b/c/dir" 3000 1
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view v 0
dir=$W/v/a/b/c/dir
must stat "$dir" >/dev/null
lab kill catalog-0
on_exit "lab start catalog-0"

waits() { sleep 3 && ! gone "$1"; }
if ! control; then
	background ls "$dir" >/dev/null
	waits $! || broken "the listing doesn't wait"
fi
background bash -c ": >>$dir/zz.lock"
creator=$!
waits $creator || broken "the open doesn't wait"
kill -9 $creator
within 30 gone $creator || bug "30 s after SIGKILL the process still sleeps in $(cat /proc/$creator/wchan)"
held "SIGKILL ended the process"
