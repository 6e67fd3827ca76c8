#!/bin/bash
# All catalog nodes are wiped and started again, with every store sound and up. Jobs that wait to join a live shared pin are
# told that there is no such pin, and fail, though it is back a moment later. Breaks PIN1, PIN16, CAT8.
#   CONTROL=1   restarts the catalog nodes with their disks
. "$(dirname "$0")/../lib.sh"
ADA=4320 BOB=4321
install -m 755 "$FARSNAP" "$W/program" && FARSNAP=$W/program
as() { FARSNAP_CONFIG=$LAB/$2.toml timeout -k 5 90 setpriv --reuid "$1" --regid "$1" --clear-groups env -C / "$FARSNAP" "${@:3}"; }
joins() { as $BOB "worker-$(($1 % 4))" run --at "$W/at" --pin @$ADA/shared -- true 2>"$W/said-$1"; }
catalogs() {
	local n ids=()
	for n in 0 1 2; do lab "$1" catalog-$n & ids+=($!); done
	for n in "${ids[@]}"; do must wait "$n"; done
}
up --source synthetic:1k --workers 4
must as $ADA worker-0 pin --share shared >/dev/null
must joins 0

for round in 1 2 3 4 5; do
	if control; then catalogs kill; else catalogs wipe; fi
	jobs=()
	for n in $(seq 16); do
		joins "$n" &
		jobs[n]=$!
		sleep 0.05
	done
	catalogs start
	failed=()
	for n in "${!jobs[@]}"; do wait "${jobs[n]}" || failed+=("$n"); done
	within 60 joins 0 || bug "the pin doesn't come back: $(tail -n 1 "$W/said-0")"
	[ ${#failed[@]} = 0 ] || bug "in round $round, ${#failed[@]} of 16 jobs couldn't join a pin that is still live: $(tail -n 1 "$W/said-${failed[0]}")"
done
held "every job waited, and joined the pin"
