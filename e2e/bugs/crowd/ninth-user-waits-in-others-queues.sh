#!/bin/bash
# Eight users have the same 40 s of cold reads queued for the link. A ninth opens the last of those files, and waits
# for their whole queues instead of having a ninth of the link. Breaks LINK5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 402 1000000
up --source "btrfs:$DATA" --workers 9 --rate 80Mbit
must install -m 755 "$FARSNAP" "$W/program"
cat >"$W/read.py" <<'PY'
import mmap, os, sys, threading, time
def read(i):
    os.readv(os.open(f"{sys.argv[1]}/set/f{i}", os.O_RDONLY | os.O_DIRECT), [mmap.mmap(-1, 1 << 20)])
for i in range(401):
    if i == 400:
        time.sleep(1)
    threading.Thread(target=read, args=(i,)).start()
print("asked", flush=True)
PY
for n in {0..7}; do
	background env PATH=/usr/bin:/bin FARSNAP_CONFIG="$LAB/worker-$n.toml" setpriv --reuid 6100$n --regid 61000 --clear-groups \
		"$W/program" run --at "$W/at" -- python3 "$W/read.py" "$W/at" >"$W/asked-$n" 2>/dev/null
done
for n in {0..7}; do within 20 test -s "$W/asked-$n" || broken "user $n's job didn't start"; done
sleep 1

# The control reads a file that is just as cold, but that nobody has asked for.
file=$(control && echo f401 || echo f400)
began=$(now_ms)
FARSNAP_CONFIG=$LAB/worker-8.toml timeout -k 5 90 setpriv --reuid 61008 --regid 61000 --clear-groups \
	"$W/program" run --at "$W/at" -- cmp "$W/at/set/$file" "$DATA/set/$file" || broken "the ninth user's job failed"
took=$(($(now_ms) - began))
[ "$took" -lt 10000 ] || bug "the ninth user waited $took ms for 1 MB, on a link of 10 MB/s with eight other users"
held "the ninth user waited $took ms"
