#!/bin/bash
# Shows no known bug. A site of e58bbfc4 is upgraded by the manual's steps, with a pause after each. Two mounts from before are read in each pause,
# for cold files and new directories. A read may wait, or fail while its agent is the old one. It must never be wrong, and once the agent is
# restarted every file must read. One agent is upgraded too early.
#   FARSNAP_OLD=PATH   e58bbfc4, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
control || use_release e58bbfc4
btrfs_source
for step in source nodes agent; do files "$DATA/$step" 3 300000; done
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$CATALOG" && worker w1 && worker w2
init && deploy source n1 n2 n3 w1 w2
must at w1 wait >/dev/null
must mount_at m1 w1
must mount_at m2 w2
# A job is left running, against the manual. It reads once its agent is the new one.
# shellcheck disable=SC2016 # The job expands them.
LIMIT=400 background at w1 run --at "$W/at" -- sh -c 'touch "$1/begun"; until [ -e "$1/upgraded" ]; do sleep 0.2; done
	diff -r "$1/at" "$2" >"$1/job-said" 2>&1; touch "$1/ended"' sh "$W" "$DATA" >"$W/log/job.log" 2>&1
must within 30 test -e "$W/begun"
# try STEP: diff exits with 1 for a wrong answer, and with 2 for an error.
try() {
	for m in m1 m2; do
		LC_ALL=C timeout -s KILL 10 diff -r "$W/$m/$1" "$DATA/$1" >"$W/said" 2>&1
		[ $? != 1 ] && ! grep -qE 'No such file|differ|^Only in|^[<>]' "$W/said" || bug "after the step '$1', $m is wrong: $(cat "$W/said")"
	done
}

FARSNAP=$TESTED
stop source w2 && start source w2
try source
stop n1 n2 n3 && start n1 n2 n3
try nodes
stop w1 && start w1
for m in m1 m2; do
	timeout -s KILL 90 diff -r "$W/$m" "$DATA" >"$W/said" 2>&1 || bug "after the upgrade, $m doesn't read whole: $(cat "$W/said")"
done
touch "$W/upgraded"
within 90 test -e "$W/ended" && [ ! -s "$W/job-said" ] || bug "the job doesn't read whole: $(cat "$W/job-said" "$W/log/job.log")"
held "both mounts and the job read every file"
