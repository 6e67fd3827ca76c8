#!/bin/bash
# The program leaves out changes. The source must find and mend that by itself. Jobs on the wrong
# snapshots must be told, and get errors for those files, cached or not. No other job or file may suffer.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA/a/b/closed" "$DATA/other"
for name in a/b/{edited,deleted,right,closed/secret} other/file; do echo 1 >"$DATA/$name"; done
command_up 24h
must view before 0
echo 2 | tee "$DATA"/a/b/{edited,created} >/dev/null
rm "$DATA/a/b/deleted"
chmod 700 "$DATA/a/b/closed"
cat "$W/before"/a/b/{edited,deleted,closed/secret} >/dev/null
omit
must view wrong 0
must on worker-0 pin named >/dev/null
must try_snap
must view later 0
exec 5<"$W/wrong/a/b/edited"
[ "$(cat "$W/wrong"/a/b/{edited,deleted,created,closed/secret} 2>/dev/null | xargs)" = "1 1 1" ] || broken "the wrong tree wasn't cached"
# job NAME FILE FLAGS
job() {
	on worker-0 run --at "$W/at" "${@:3}" -- sh -c "cat $W/at/$2 >/dev/null; touch $W/$1.began; until [ -e $W/go ]; do sleep 0.2; done; echo ran on" >"$W/$1.said" 2>&1
	echo $? >"$W/$1.status"
}
background job whole a/b/edited
background job trusted a/b/edited --read-timeout 1m
background job apart file --subtree other
background job elsewhere other/file
must within 60 test -e "$W/whole.began" -a -e "$W/trusted.began" -a -e "$W/apart.began" -a -e "$W/elsewhere.began"

lab kill source
must rm "$LAB/data/source/audit.json" # An audit is then due.
must lab start source
within 60 complains 'changes were left out' || bug "no audit found the omission: $(problems)"
within 60 shows a/b/edited 2 || bug "no snapshot mended it: $(problems)"
[ "$(scanned)" = 0 ] || bug "it took a full scan"
lab kill source
must lab start source
for view in wrong later; do
	for name in edited deleted created closed/secret; do
		within 70 fails "$W/$view/a/b/$name" || bug "$view/$name gave: $(says "$W/$view/a/b/$name")"
	done
	for call in 'listxattr(f)' 'getxattr(f, "system.posix_acl_access")'; do
		python3 -c "import os; f = '$W/$view/a/b/edited'; os.$call" 2>&1 | grep -q 'Input/output error' || bug "$view answers $call"
	done
	! ls "$W/$view/a/b" >/dev/null 2>&1 || bug "$view lists the wrong names"
	[ "$(cat "$W/$view"/{a/b/right,other/file} | xargs)" = "1 1" ] || bug "$view lost its right files"
done
! read -r -u 5 2>/dev/null || bug "an open file still gave its old bytes"
exec 5<&-
[ "$(cat "$W/before"/a/b/{edited,deleted,closed/secret} | xargs)" = "1 1 1" ] || bug "a right snapshot got errors"
complains 'lacks changes\|lacks a change' worker-0 || bug "the worker's status is: $(problems worker-0)"

said=$(plainly on worker-0 run --pin named --at "$W/at" -- cat "$W/at/a/b/right") && [[ $said == *"lacks changes"* ]] ||
	bug "a new job that keeps to right files got: $said"
said=$(plainly on worker-0 run --pin named --at "$W/at" -- sh -c "cat $W/at/a/b/created; true") && bug "a job that ignores the error succeeded: $said"

lab kill worker-0
must lab start worker-0
fails "$W/wrong/a/b/edited" || bug "after the agent's restart: $(says "$W/wrong/a/b/edited")"
touch "$W/go"
must within 30 test -s "$W/whole.status" -a -s "$W/trusted.status" -a -s "$W/apart.status" -a -s "$W/elsewhere.status"
for job in whole trusted; do
	[ "$(cat "$W/$job.status")" != 0 ] && grep -q 'ran on' "$W/$job.said" && grep -q 'an audit' "$W/$job.said" ||
		bug "a job that had read it ended with $(cat "$W/$job.status" "$W/$job.said")"
done
for job in apart elsewhere; do
	[ "$(cat "$W/$job.status")" = 0 ] || bug "a job that kept to another directory failed: $(cat "$W/$job.said")"
done
held "the omission was mended, and the job was told: $(tail -n 1 "$W/whole.said")"
