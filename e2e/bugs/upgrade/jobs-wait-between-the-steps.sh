#!/bin/bash
# Shows no known bug. A site of ca881442 is upgraded by the manual's steps, with a pause after each. A job that began before reads
# cold files and new directories in each pause. It may wait, but must get every file and succeed. One agent is upgraded too early.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
control || use_release ca881442
btrfs_source
for step in source nodes agent; do files "$DATA/$step" 3 300000; done
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$CATALOG" && worker w1 && worker w2
init && deploy source n1 n2 n3 w1 w2
must at w1 wait >/dev/null
jobs=()
for w in w1 w2; do
	# shellcheck disable=SC2016 # The job expands them.
	LIMIT=400 background at $w run --at "$W/at" -- sh -ec 'touch "$1/begun-$2"; for step in source nodes agent; do
		until [ -e "$1/$step" ]; do sleep 0.2; done; diff -r "$1/at/$step" "$3/$step"; touch "$1/$step-$2"; done' sh "$W" $w "$DATA" >"$W/log/job-$w.log" 2>&1
	jobs+=($!)
	must within 30 test -e "$W/begun-$w"
done
has_read() { within 90 test -e "$W/$1" || bug "no $1: $(tail -qn 3 "$W"/log/job-*.log)"; }

FARSNAP=$TESTED
stop source w2 && start source w2
touch "$W/source" && sleep 15
stop n1 n2 n3 && start n1 n2 n3
touch "$W/nodes" && has_read nodes-w1 && has_read nodes-w2
stop w1 && start w1
touch "$W/agent"
for id in "${jobs[@]}"; do wait "$id" || bug "a job failed: $(tail -qn 3 "$W"/log/job-*.log)"; done
held "both jobs read every file"
