#!/bin/bash
# A job's output goes to a file, as under a scheduler. --record /dev/stdout then replaces all of it with the list.
# In the control the output goes through a pipe.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo result >"$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
job() { echo before && on worker-0 run --at "$W/at" --record /dev/stdout -- cat "$W/at/file" && echo after; }
if control; then job | cat; else job; fi >"$W/log" || broken "the job failed"
[ "$(xargs <"$W/log")" = "before result file after" ] || bug "the log has: $(tr -d '\0' <"$W/log" | xargs)"
held "the list followed the job's output"
