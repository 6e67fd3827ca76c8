#!/bin/bash
# One user has 40 s of cold reads queued for the link. Another, on another worker, opens one of those files, and waits
# for the first one's whole queue instead of having half of the link. Breaks LINK5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/set" 402 1000000
up --source "btrfs:$DATA" --workers 2 --rate 80Mbit
must install -m 755 "$FARSNAP" "$W/program"

must view busy 0
for i in $(seq 0 400); do
	[ "$i" -lt 400 ] || sleep 1
	background dd if="$W/busy/set/f$i" of=/dev/null bs=1M iflag=direct status=none
done
sleep 1

# The control reads a file that is just as cold, but that the first user hasn't asked for.
file=$(control && echo f401 || echo f400)
began=$(now_ms)
FARSNAP_CONFIG=$LAB/worker-1.toml timeout -k 5 90 setpriv --reuid 61001 --regid 61001 --clear-groups \
	"$W/program" run --at "$W/at" -- cmp "$W/at/set/$file" "$DATA/set/$file" || broken "the second user's job failed"
took=$(($(now_ms) - began))
[ "$took" -lt 10000 ] || bug "the second user waited $took ms for 1 MB, on a link of 10 MB/s with one other user"
held "the second user waited $took ms"
