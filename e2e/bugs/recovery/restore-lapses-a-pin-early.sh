#!/bin/bash
# The catalog nodes are backed up when a named pin has long been idle. A job then uses the pin, and the nodes are restored. The pin
# has the backup's age again, so it lapses soon after that job, and the source releases its snapshot. Breaks CAT8, PIN9, PIN1.
#   CONTROL=1   restarts the catalog nodes with their own disks
. "$(dirname "$0")/../lib.sh"
LIFETIME=60
up --source synthetic:1k --catalogs 1 --stores 1 --workers 1 --rtt 2ms --pin-lifetime ${LIFETIME}s
job() { on worker-0 run --at "$W/at" --pin nightly -- true 2>"$W/said"; }
idle() { on worker-0 pins --json | jq '.[] | select(.name == "nightly") | .idle_seconds'; }
long_idle() { [ "$(idle)" -ge 40 ] 2>/dev/null; }
must on worker-0 pin nightly >/dev/null
within 120 long_idle || broken "the pin should grow idle"

must lab kill catalog-0
must cp -a "$LAB/data/catalog-0" "$W/backup"
must lab start catalog-0
used=$SECONDS
job || broken "the pin should still be live: $(tail -n 1 "$W/said")"

must lab kill catalog-0
control || { rm -rf "$LAB/data/catalog-0" && must mv "$W/backup" "$LAB/data/catalog-0"; }
must lab start catalog-0
while pins=$(on worker-0 pins --json) || broken "no list of pins"; [ $((SECONDS - used)) -lt $((LIFETIME - 10)) ]; do
	grep -q nightly <<<"$pins" || job || bug "$((SECONDS - used)) s after a job used it, with a lifetime of $LIFETIME s: $(tail -n 1 "$W/said")"
	sleep 1
done
held "the pin outlasted the restore"
