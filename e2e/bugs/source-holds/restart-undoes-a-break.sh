#!/bin/bash
# The stores lack room to evacuate a pin, so the operator breaks its hold, as status suggests. After a restart the source has
# forgotten that, and keeps the next snapshot for the pin, over the budget and for good. Breaking that one only moves the hold
# to the next. Breaks HOLD1, HOLD8, HOLD11. In the control the source is not restarted.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 1G
rewrite() { for i in $(seq 60); do head -c 1M /dev/urandom >"$DATA/f$i"; done; }
rewrite
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --hold-budget 10MB --store-capacity 120MB
must view job 0 --pin job
must cat "$W"/job/f* >/dev/null
rewrite
must snap >/dev/null
stuck() { [[ $(problems source) == *"can't evacuate"* ]]; }
must within 60 stuck
must on source holds break 1 >/dev/null
control || { must stop source && must lab start source; }

only_newest() { [[ $(holds) =~ ^[0-9]+$ ]]; }
left=()
for _ in 1 2 3; do
	rewrite
	must snap >/dev/null
	within 25 only_newest && held "the source holds only its newest snapshot, $(holds)"
	left+=("[$(holds)]")
	said=$(problems source)
	must on source holds break --all >/dev/null
done
bug "the only pin's hold was broken, yet after each new snapshot, and holds break --all between, the source held ${left[*]}; status says: $said"
