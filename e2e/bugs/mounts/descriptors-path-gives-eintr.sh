#!/bin/bash
# With the catalog node paused, a stat waits in a view with --read-timeout, and another process that waits behind it is killed. The stat's
# path goes through /dev/fd, as a shell's `exec 3<dir` allows. It ends with EINTR, though it had no signal, and not with EIO.
# In the control the path goes through the top of the view. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/project/set" && (cd "$DATA/project/set" && seq -f 'a%g' 6000 | xargs touch && touch last)
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must view job 0 --read-timeout 25s
exec 3<"$W/job/project"
on_exit 'exec 3<&-'
dir=/dev/fd/3/set
control && dir=$W/job/project/set
must test -d "$dir"
must lab pause catalog-0
background env LC_ALL=C stat "$dir/last" >/dev/null 2>"$W/said"
first=$!
must within 15 grep -qs request_wait_answer "/proc/$first/stack"
background stat "$dir/last" >/dev/null 2>&1
second=$!
must within 15 grep -qs '^State:.D' "/proc/$second/status"
disown $second && kill -9 $second
wait $first && broken "the stat didn't wait"
grep -q 'Input/output error' "$W/said" || bug "$(cat "$W/said")"
held "the stat ended with EIO"
