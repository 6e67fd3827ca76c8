#!/bin/bash
# Nothing older replaces a kept result. A job with a kept DIR runs, against the manual, while the site is upgraded from ca881442. A new job
# has a new result for that DIR, and must wait. The first only changes that file's mode, and ends. DIR must then get the new result, and keep it.
# In the control the site is upgraded before the first job.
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
background writes 1 'echo new >result' 2>"$W/said"
second=$!
within 60 grep -qs "in use by process" "$W/said" || bug "the new job doesn't wait for the one from before the upgrade: $(cat "$W/said")"
touch "$W/go"
wait "$first"
status=$?
# The old `run` is refused, and so may fail. Its layer must be saved all the same, at the latest on request.
all_saved() {
	for id in $(on worker-0 layers --json | jq -r '.[] | select(.state == "unsaved") | .id'); do on worker-0 layers save "$id" >"$W/why" 2>&1; done
	[ "$(on worker-0 layers --json | jq length)" = 0 ]
}
within 60 all_saved || bug "the first job gave status $status, and its layer can't be saved: $(cat "$W/why")"
wait "$second" || bug "the new job failed: $(cat "$W/said")"
found="$(cat "$W/kept/result") $(stat -c %a "$W/kept/result")"
[ "$found" = "new 600" ] || bug "a job that only ran chmod gave status $status, and the result and its mode are '$found'"
held "the newer result stays"
