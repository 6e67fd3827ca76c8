#!/bin/bash
# Twelve workers read a warmed file that has holes. Those that get it as a feed ask the source for its holes. With the link cut,
# their reads of hydrated data wait behind that, past their read timeout. Breaks READ5, READ6, READ12, BURST1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 2 $((64 << 20))
# riddle FILE FROM: one MiB in four becomes a hole. The control has zeros written there.
riddle() {
	for mib in $(seq "$2" 4 63); do
		if control; then
			must dd if=/dev/zero of="$DATA/set/$1" bs=1M seek="$mib" count=1 conv=notrunc status=none
		else
			must fallocate --punch-hole --offset "${mib}M" --length 1M "$DATA/set/$1"
		fi
	done
}
riddle f0 33 # Its first half gathers the workers on its feed.
riddle f1 1
up --source "btrfs:$DATA" --workers 12 --rtt 2ms
must on worker-0 warm set >/dev/null
for worker in $(seq 0 11); do must view "job-$worker" "$worker" --pin job --read-timeout 2s; done

# read_at_once FILE: only workers that read at once get a feed.
read_at_once() {
	local readers=() failed=0 worker reader
	for worker in $(seq 0 11); do
		timeout -s KILL 60 cmp "$W/job-$worker/set/$1" "$DATA/set/$1" &
		readers+=($!)
	done
	for reader in "${readers[@]}"; do wait "$reader" || failed=$((failed + 1)); done
	[ $failed -eq 0 ] || bug "$failed of 12 workers couldn't read a file that is wholly hydrated"
}
# fetched: the bytes that the stores have had from the source.
fetched() {
	local config
	for config in "$LAB"/store-*.toml; do
		curl -s --noproxy '*' -m 20 "http://$(sed -n "/^\[status\]/,\$s/^listen = '\(.*\)'/\1/p" "$config")/metrics"
	done | awk '/^farsnap_store_fetched_bytes_total/ { sum += $2 } END { printf "%d", sum }'
}
# fed: the bytes that the workers have had from files' feeds.
fed() { for worker in $(seq 0 11); do on "worker-$worker" status --json; done | jq -s '[.. | objects | .file_feed | values | .fetched_bytes] | add'; }

# A pack goes without a block that stays cold, so only the link's bytes show for sure that holes are asked for.
warmed=$(fetched)
[ "$warmed" -gt 0 ] || broken "the stores count no bytes"
read_at_once f0
[ "$(fed)" -gt 0 ] || broken "no worker had a feed"
crossed=$(($(fetched) - warmed))
[ $crossed -le 0 ] || bug "$crossed bytes of a wholly hydrated file crossed the link"

must lab link cut
began=$(now_ms)
read_at_once f1
longest=$(($(now_ms) - began))
[ $longest -lt 5000 ] || bug "a worker took $longest ms for 64 MiB that are wholly hydrated"
held "no hole crossed the link, and without it all 12 workers read a file in $longest ms at most"
