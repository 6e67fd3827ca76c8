#!/bin/bash
# With the link cut, twelve workers at once read the hydrated first 42 MiB of a 128 MiB file. No read needs the source, yet
# each that has a feed stalls 5 s where a feed's pack includes cold blocks. The control hydrates the whole file.
# Cause: following.await in internal/reader/view/follow.go waits for the pack, up to Follower.WaitLimit, before it asks a store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 1G
head -c 128M /dev/urandom >"$DATA/big"
up --source "btrfs:$DATA" --workers 13 --store-capacity 200MiB
must view warmer 12
# Direct reads, backwards, hydrate the first 42 MiB and nothing after.
for mib in {41..0}; do must dd if="$W/warmer/big" of=/dev/null bs=1M skip="$mib" count=1 iflag=direct status=none; done
! control || must on worker-0 warm big >/dev/null 2>&1
echo "$(missing big) bytes are cold"
must lab link cut >/dev/null

for n in {0..11}; do must view "job$n" "$n"; done
readers=()
for n in {0..11}; do
	timeout -s KILL 60 python3 - "$W/job$n/big" "$DATA/big" >"$W/slow$n" <<'PY' &
import os, sys, time
view, source = (os.open(path, os.O_RDONLY) for path in sys.argv[1:])
slow = 0
for at in range(0, 42 << 20, 1 << 20):
    began = time.time()
    got = os.pread(view, 1 << 20, at)
    slow += time.time() - began > 2.5
    assert got == os.pread(source, 1 << 20, at)
print(slow)
PY
	readers+=($!)
done
stalled=0
for n in {0..11}; do
	wait "${readers[n]}" || bug "worker $n's reads of hydrated bytes failed, or didn't end"
	[ "$(cat "$W/slow$n")" = 0 ] || stalled=$((stalled + 1))
done
# One slow read may be the machine's load.
[ $stalled -lt 2 ] || bug "$stalled of 12 workers had a read of hydrated bytes wait over 2.5 s"
held "$stalled of 12 workers had a slow read"
