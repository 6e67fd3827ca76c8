#!/bin/bash
# A pin lapses only after a whole lifetime without a view, and outlives a restore (PIN9, PIN11). A job joins a long idle pin while the store restarts.
# The catalog node is then restored from a backup of just before. The pin lapses early. In the control the node only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
up --source synthetic:1k --catalogs 1 --stores 1 --workers 1 --rtt 2ms --pin-lifetime 90s
must on worker-0 pin nightly >/dev/null
must within 120 is worker-0 'any(.name == "nightly" and .idle_seconds >= 65)' pins
back_up catalog-0
each kill store-0
used=$SECONDS
[ -n "$(shown 0 --pin nightly)" ] || { ! control || broken "the join"; held "the join waits for the store"; }

each kill catalog-0
control || restore catalog-0
each start catalog-0 store-0
while [ $((SECONDS - used)) -lt 70 ]; do
	if is worker-0 'all(.name != "nightly")' pins && [ -z "$(shown 0 --pin nightly)" ]; then
		bug "$((SECONDS - used)) s after a job used it, with a lifetime of 90 s: $(last_said)"
	fi
	sleep 1
done
held "the pin outlasted the restore"
