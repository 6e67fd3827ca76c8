#!/bin/bash
# However many jobs come and go, each stream keeps a floor. A job reads cold shards of 6 MiB in order. Then the same user's
# array of short jobs begins, 16 at a time, each of which reads one cold file of 4 MiB. The stream gets nothing for as long as
# they keep coming. Breaks LINK10. In the control the short jobs are another user's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/load.bash"
btrfs_source 2G
files "$DATA/shards" 40 $((6 << 20))
files "$DATA/inputs" 144 $((4 << 20))
up --source "btrfs:$DATA" --rate 40Mbit

background as 61001 worker-0 run --at "$W/at" -- sh -c "for i in \$(seq 0 39); do cat $W/at/shards/f\$i; done" >"$W/streamed" 2>/dev/null
streamed() { echo $(($(stat -c %s "$W/streamed") >> 10)); }
under_way() { [ "$(streamed)" -gt 70000 ]; }
within 40 under_way || broken "the stream didn't start"

tasks() {
	for i in $(seq "$1" 16 143); do
		as "$(control && echo 61002 || echo 61001)" worker-1 run --at "$W/at" -- cat "$W/at/inputs/f$i" >/dev/null 2>&1 && echo >>"$W/ended" || return
	done
}
: >"$W/ended"
for lane in $(seq 0 15); do background tasks "$lane"; done
sleep 20
before=$(streamed) jobs=$(wc -l <"$W/ended")
for _ in 1 2 3 4 5 6; do sleep 10 && echo "streamed $(streamed) KiB; $(wc -l <"$W/ended") short jobs have ended"; done
got=$(($(streamed) - before)) jobs=$(($(wc -l <"$W/ended") - jobs))
[ $jobs -ge 30 ] || broken "only $jobs short jobs ended in a minute"
said="in 60 s the stream got $got KiB, and $jobs short jobs $((jobs * 4)) MiB; an equal share is $((jobs * 4096 / 17)) KiB"
[ $got -ge 1024 ] || bug "$said"
held "$said"
