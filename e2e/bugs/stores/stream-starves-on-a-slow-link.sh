#!/bin/bash
# K24. On a link of 20 Mbit/s, an evacuation and one starting job's look-ahead leave a stream almost nothing for half a minute.
# Reads of 1 MiB, which the link carries in 0.4 s, wait over 6 s. Breaks LINK3. In the control the stream is alone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
fill "$DATA/old" 25 4M
for n in $(seq 10); do mkdir -p "$DATA/env/$n" && head -c 10M /dev/urandom | split -b 100K - "$DATA/env/$n/f"; done
head -c 34M /dev/urandom >"$DATA/large"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rate 20Mbit --hold-budget 10MB --look-ahead --interval 5s
must view stream 0
if ! control; then
	fill "$DATA/old" 25 4M && must snap >/dev/null
	within 40 eval '[ "$(kept_mb)" -gt 0 ]' || broken "no evacuation began"
	must view starting 1
	background cat "$W/starting/env"/*/* >/dev/null
	disown
	sleep 3
fi

exec 3<"$W/stream/large"
began=$SECONDS longest=0 got=0
while [ $got -lt 34 ] && [ $((SECONDS - began)) -lt 35 ]; do
	asked=$SECONDS
	must timeout 60 dd bs=1M count=1 of=/dev/null status=none <&3
	got=$((got + 1)) longest=$((SECONDS - asked > longest ? SECONDS - asked : longest))
done
exec 3<&-
result="the stream got $got MiB in $((SECONDS - began)) s, and its longest read took $longest s"
[ $longest -le 6 ] || bug "$result"
held "$result"
