#!/bin/bash
# All catalog nodes are wiped and started again, with every store sound and up. An `unpin --all` that waited for them
# succeeds and ends nothing, and the user's pin then comes back. Breaks PIN6.
#   CONTROL=1   restarts the catalog nodes with their disks
. "$(dirname "$0")/../lib.sh"
install -m 755 "$FARSNAP" "$W/program" && FARSNAP=$W/program
as() { FARSNAP_CONFIG=$LAB/worker-$(($1 % 4)).toml timeout -k 5 90 setpriv --reuid $((4300 + $1)) --regid 4300 --clear-groups env -C / "$FARSNAP" "${@:2}"; }
catalogs() {
	local n ids=()
	for n in 0 1 2; do lab "$1" catalog-$n & ids+=($!); done
	for n in "${ids[@]}"; do must wait "$n"; done
}
up --source synthetic:1k --workers 4

for round in 1 2 3 4 5; do
	for n in $(seq 16); do must as "$n" pin "job-$round" >/dev/null; done
	if control; then catalogs kill; else catalogs wipe; fi
	calls=()
	for n in $(seq 16); do
		as "$n" unpin --all >"$W/said-$n" 2>&1 &
		calls[n]=$!
		sleep 0.05
	done
	catalogs start
	for n in "${!calls[@]}"; do wait "${calls[n]}" || broken "unpin --all failed: $(tail -n 1 "$W/said-$n")"; done
	must on worker-0 run --at "$W/at" -- true
	mapfile -t left < <(on worker-0 pins --json | jq '.[]? | select(.uid > 4300) | .uid - 4300')
	[ ${#left[@]} = 0 ] || bug "in round $round, ${#left[@]} of 16 users still have a pin after unpin --all succeeded with: $(tail -n 1 "$W/said-${left[0]}")"
done
held "every unpin --all ended its user's pin"
