#!/bin/bash
# K19. New data fills the source in 280 s, and a pin's hold takes 150 s to cross a slow link. The default budget expects 50 MB/s, so
# evacuation starts too late. Breaks HOLD8. The control tells the source the rate. TO_THE_END=1 goes on until a write fails, in five minutes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
FULL_AT=280 CROSSING=150 FREEING=60 # btrfs takes up to a minute to free a released snapshot.
btrfs_source 1G
free_kb() { sync -f "$FS" && df -k --output=avail "$FS" | tail -n 1 | xargs; }
fill "$DATA/old" 45 1000000
must fallocate -l $(($(free_kb) - 245000))K "$FS/others"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rate 2400kbit --interval 5s
must on worker-0 pin job >/dev/null
fill "$DATA/old" 45 1000000
must snap >/dev/null
lab kill source
if control; then sed -i "/^link_rate/d; /^\[source\]/a link_rate = '2400kbit'" "$LAB/source.toml"; fi
room=$(free_kb)
must lab start source

began=$SECONDS written=0 started=
while now=$((SECONDS - began)) && [ $written -lt $((room + 20000)) ]; do
	due=$((room * now / FULL_AT - written))
	head -c "${due}K" /dev/zero >>"$DATA/new" && sync -f "$FS" ||
		bug "the source was full after $now s; evacuation began after ${started:-no} s, and it holds $(holds)"
	written=$((written + due))
	[ -n "$started" ] || [ "$(report ".stores.kept_bytes // 0")" = 0 ] || started=$now
	if [ -z "${TO_THE_END:-}" ]; then
		[ -z "$started" ] || held "evacuation began with $((FULL_AT - now)) s left"
		[ $now -lt 80 ] ||
			bug "no evacuation has begun with $((FULL_AT - now)) s left, and the hold takes $CROSSING s to cross and up to $FREEING s to free: $(problems)"
	fi
	sleep 1
done
held "evacuation began after $started s, and all new data had room"
