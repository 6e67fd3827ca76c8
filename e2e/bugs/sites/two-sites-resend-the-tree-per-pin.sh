#!/bin/bash
# source.dir is lost while jobs at two destinations pin alternate snapshots. The whole tree crosses the link backwards once for
# each pin, and no cold read or snapshot is served meanwhile. Breaks B6, B14, SRC2. In the control all pins are at one destination.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/faults.bash"
small_up --source synthetic:100K --changes 10
second_site other
must within 60 head_is 1 worker-b
for n in $(seq 10); do
	if control || ((n % 2)); then site=0; else site=b; fi
	must on "worker-$site" pin "job-$n" >/dev/null
	must snap >/dev/null
done
received() {
	curl -s --noproxy '*' -m 5 "http://$(sed -n "/^\[status\]/,\$s/^listen = '\(.*\)'/\1/p" "$LAB/$1.toml")/metrics" |
		awk '/^farsnap_transfer_received_bytes_total/ { printf "%d", $2 }'
}
tree=$(received catalog-0)
sleep 12 # The destinations reclaim the trees that they have no pin on.

must lab wipe source
must lab start source
must snap >/dev/null
back=$(received source)
[ "$back" -lt $((3 * tree)) ] || bug "the tree and its ten diffs take $tree bytes, and the recovery took $back, $((back / tree)) times that"
held "the tree and its ten diffs take $tree bytes, and the recovery took $back"
