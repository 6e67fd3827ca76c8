#!/bin/bash
# K21. Sixteen jobs stream cold files over a link that gives each a block every two seconds, and one store of three is paused
# for a while. Some read then waits for over 5 s. Breaks CAT4. In the control no store is paused.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/d" 17 24M
up --source "btrfs:$DATA" --catalogs 1 --workers 1
must settle
must on source limit --link 160Mbit >/dev/null
for i in $(seq 17); do must view "job$i" 0 --pin "job$i"; done

# Each job notes the milliseconds that each of its reads took.
stream() {
	exec python3 -c '
import os, sys, time
file = os.open(sys.argv[1], os.O_RDONLY)
for _ in range(96):
    began = time.monotonic()
    os.read(file, 256 << 10)
    print(int(1000 * (time.monotonic() - began)), flush=True)' "$W/job$1/d/f$1" >"$W/took$1"
}
# Later streams have credit against the first, so that one ends before the others start.
must timeout 60 cmp "$W/job17/d/f17" "$DATA/d/f17"
for i in $(seq 16); do background stream "$i"; disown; done
all_have_read() { for i in $(seq 16); do [ "$(wc -l <"$W/took$i")" -ge "$1" ] || return; done; } 2>/dev/null
within 60 all_have_read 20 || broken "the streams didn't start"
must on source limit --link 16Mbit >/dev/null
sleep 10
for i in $(seq 16); do before[i]=$(wc -l <"$W/took$i"); done

for store in 0 1 2; do
	control || must lab pause "store-$store"
	sleep 6
	control || must lab resume "store-$store"
	sleep 12
done
must on source limit --link 0 >/dev/null
within 60 all_have_read 96 || bug "the streams didn't end"
longest=$(for i in $(seq 16); do tail -n "+$((before[i] + 1))" "$W/took$i"; done | sort -n | tail -1)
[ "$longest" -lt 5000 ] || bug "a read took $longest ms"
held "the longest read took $longest ms"
