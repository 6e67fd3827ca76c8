#!/bin/bash
# A directory of a view with --read-timeout is bound elsewhere, as into a container. With the catalog node paused, a stat waits there, and
# another process that waits behind it is killed. The stat then ends with EINTR, though it had no signal, and not with EIO. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
btrfs_source
mkdir -p "$DATA/project/set" && (cd "$DATA/project/set" && seq -f 'a%g' 6000 | xargs touch && touch last)
up --source "btrfs:$DATA" --workers 1 --catalogs 1
must view job 0 --read-timeout 25s
must mount --bind "$W/job/project" "$W/at"
# The control goes through the top of the view. It keeps the kill, since one anywhere on the machine has the same effect.
dir=$W/at/set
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
