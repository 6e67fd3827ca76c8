#!/bin/bash
# A job reads a right file in each of nine directories, so its loader looks up the others there. The program has left out writes to those.
# The job must succeed. The control reads in one directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA"/a/{1..9}
echo 1 | tee "$DATA"/a/{1..9}/{edited,right} >/dev/null
command_up 24h
must on worker-0 warm a >/dev/null # A cold read would fail the check at the open.
echo 2 | tee "$DATA"/a/{1..9}/edited >/dev/null
omit
job() {
	on worker-0 run --at "$W/at" -- bash -c "cat $W/at/a/{1..$(control && echo 1 || echo 9)}/right && touch $W/began && until [ -e $W/go ]; do sleep 0.2; done" >"$W/said" 2>&1
	echo $? >"$W/status"
}
background job
must within 60 test -e "$W/began"
must on source verify --listing >/dev/null
heard() { grep -qs '"wrong"' "$LAB"/data/worker-0/views/*; }
must within 70 heard
touch "$W/go"
must within 30 test -s "$W/status"
[ "$(cat "$W/status")" = 0 ] || bug "the job kept to right files, and got: $(tail -n 1 "$W/said")"
held "the job succeeded"
