#!/bin/bash
# A store counts the 24 hours to its check of evacuated data from its start. One that restarts daily is never checked,
# so damage to one copy stays until the other goes too. Breaks STORE12. The clocks of that one process are run forward.
# In the control the store runs as long without a restart.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
btrfs_source 300M
for i in $(seq 20); do head -c 1M /dev/urandom >"$DATA/f$i"; done
(cd "$DATA" && sha256sum f*) >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --hold-budget 1MB
must view job 0 --pin job
rm "$DATA"/f*
must snap >/dev/null
must within 60 released 1
sleep 12
for segment in "$LAB"/data/store-0/*/*.seg; do
	must dd if=/dev/zero of="$segment" bs=512 seek=16 count=1 conv=notrunc,fsync status=none
done

hours=0
for _ in 1 2 3; do
	if ! control; then
		must stop store-0
		must lab start store-0
		hours=0
		sleep 3
	fi
	hours=$((hours + 23))
	shift_clock store-0 $((hours * 3600)) $((hours * 3600))
	sleep 8
done
serving() { [ "$(report '[.nodes[].state] | sort | join(",")')" = leader,serving,serving ]; }
must within 60 serving
must lab wipe store-1
must lab start store-1
n=$(cd "$W/job" && timeout 90 sha256sum -c "$W/sums" 2>/dev/null | grep -c ': OK$')
[ "$n" = 20 ] || bug "69 hours after the damage no check had found it, and with the other disk replaced $n of 20 evacuated files read"
held "the daily check mended the damaged copies"
