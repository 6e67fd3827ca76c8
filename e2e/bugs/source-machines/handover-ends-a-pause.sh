#!/bin/bash
# After `pause` the source adopts no snapshot until `resume` (JOB14, OPS14). The operator pauses, and then hands over,
# with every machine up. In the control there is no handover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1 --interval 1s
taker=source other=reader-0
for n in 2 3 4; do
	must within 30 all_have $((n - 1)) $taker
	must on $taker pause >/dev/null
	control || { must on $other handover >/dev/null && read -r taker other <<<"$other $taker"; }
	echo $n >"$DATA/version" && publish 100$n
	! within 10 head_is $n || bug "nobody ran resume, but a new job reads version $(on worker-0 run --at "$W/at" -- cat "$W/at/version"), which was published after the pause"
	must on $taker resume >/dev/null
	must within 30 head_is $n
done
held "the pause lasted"
