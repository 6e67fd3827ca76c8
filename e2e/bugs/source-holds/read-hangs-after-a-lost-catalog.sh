#!/bin/bash
# The source loses its catalog, and recovers it from the destination. Once, in CI, cold reads of an older pin then waited for good.
# This runs those steps ROUNDS times (3), and has yet to show it. Breaks SRC2. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
small_up --source "btrfs:$DATA"
change() {
	local n
	for n in $(seq "$1"); do fill "$DATA/$n" $((1 + RANDOM % 64))K; done
	must snap >/dev/null
}
for round in $(seq "${ROUNDS:-3}"); do
	change 200
	must cp -a "$DATA" "$W/truth-$round"
	must view "job-$round" 0 --pin "job-$round"
	change 60
	must lab kill source
	control || must rm -r "$LAB/data/source/catalog"
	must lab start source
	must within 60 snap >/dev/null
	seq 200 | timeout -s KILL 90 xargs -P 32 -I{} cmp "$W/job-$round/{}" "$W/truth-$round/{}" && continue
	on worker-0 status --json
	kill -QUIT "$(pid source)" "$(pid store-0)" "$(pid store-1)" # With KEEP_LOGS, their stacks are kept.
	sleep 1
	bug "in round $round, reads failed or had no answer in 90 s"
done
held "every read was answered"
