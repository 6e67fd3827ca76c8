#!/bin/bash
# With the link cut, a cold read waits. `unmount` fails it with ECONNABORTED, which docs/failures.md doesn't list.
# Breaks MOUNT5, which promises ENOTCONN. In the control the read begins after the unmount.
. "$(dirname "$0")/../lib.sh"
btrfs_source
head -c 16M /dev/urandom >"$DATA/shard"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
must view job 0
must lab link cut
exec 7<"$W/job/shard"
on_exit 'exec 7<&-'
! control || must on worker-0 unmount "$W/job" >/dev/null
background /usr/bin/python3 -c 'import os; os.read(7, 4 << 20)' 2>"$W/error"
reader=$!
if ! control; then
	within 30 grep -qE 'request_wait_answer|folio_|_page' "/proc/$reader/stack" && sleep 3 || broken "the read doesn't wait"
	must on worker-0 unmount "$W/job" >/dev/null
fi
within 30 gone $reader || bug "the read still waits 30 s after the unmount"
grep -q 'not connected' "$W/error" || bug "the error wasn't ENOTCONN: $(tail -1 "$W/error")"
held "the read failed with ENOTCONN"
