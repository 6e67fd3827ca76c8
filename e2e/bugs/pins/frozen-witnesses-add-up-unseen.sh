#!/bin/bash
# A witness that has failed is replaced if another store is up (CAT11). Two of five freeze while nothing changes, and a third over a minute later. New names then wait,
# with five stores of eight up. In the control the first two are killed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 8 --rtt 2ms
must on worker-0 pin first >/dev/null
must within 60 is catalog-0 '[.nodes[] | select(.witness)] | length == 5' status
sleep 5
mapfile -t witnesses < <(on catalog-0 status --json | jq -r '.nodes[] | select(.witness) | .name')
if control; then each kill "${witnesses[@]:0:2}"; else each pause "${witnesses[@]:0:2}"; fi
within 90 is catalog-0 "[.nodes[] | select(.witness) | .name] - [\"${witnesses[0]}\", \"${witnesses[1]}\"] | length == 5" status
each pause "${witnesses[2]}"
LIMIT=40 on worker-0 pin second >/dev/null 2>&1 || bug "a new name waits, and status has: $(problems catalog-0)"
held "a new name was made"
