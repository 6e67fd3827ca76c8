#!/bin/bash
# Twelve workers read one warmed file that has holes, with the link cut. Those that get it as a feed ask the source for its holes, and
# their reads of hydrated data wait behind that, past their read timeout. Breaks READ5, READ6, READ12, BURST1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 1 $((64 << 20))
# One MiB in four is a hole. The control has zeros written there.
for mib in $(seq 1 4 63); do
	if control; then
		must dd if=/dev/zero of="$DATA/set/f0" bs=1M seek="$mib" count=1 conv=notrunc status=none
	else
		must fallocate --punch-hole --offset "${mib}M" --length 1M "$DATA/set/f0"
	fi
done
up --source "btrfs:$DATA" --workers 12 --rtt 2ms
must on worker-0 warm set >/dev/null
must lab link cut

for worker in $(seq 0 11); do must view "job-$worker" "$worker" --pin job --read-timeout 2s; done
# Only workers that read at once get a feed.
readers=() failed=0 began=$(now_ms)
for worker in $(seq 0 11); do
	timeout -s KILL 60 cmp "$W/job-$worker/set/f0" "$DATA/set/f0" &
	readers+=($!)
done
for reader in "${readers[@]}"; do wait "$reader" || failed=$((failed + 1)); done
longest=$(($(now_ms) - began))
[ $failed -eq 0 ] || bug "$failed of 12 workers couldn't read a file that is wholly hydrated"
[ $longest -lt 5000 ] || bug "a worker took $longest ms for 64 MiB that are wholly hydrated"
held "all 12 workers read the file, in $longest ms at most"
