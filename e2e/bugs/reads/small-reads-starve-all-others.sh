#!/bin/bash
# Every class keeps a floor, `waited` is the highest, and users share a class equally. The source's disk makes 500 reads a second.
# One user's eight jobs read cold small files, with 1,600 readers in all. Another user's job reads one cold file of 2 MiB, and a third
# user warms 20 small files. Neither gets a byte for as long as those jobs run. Breaks LINK10, LINK11, CHECK9.
# The control has 400 readers, who keep the disk just as full.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/load.bash"
btrfs_source 2G
files "$DATA/samples" 48000 3000
files "$DATA/models" 1 $((2 << 20))
files "$DATA/env" 20 3000
up --source "btrfs:$DATA" --workers 3 --rtt 10ms
slow_source 500
mkdir -m 777 "$W/notes"

for job in 0 1 2 3 4 5 6 7; do
	on_exit "touch $W/notes/$job.stop"
	background as 61001 "worker-$((job % 2))" run --at "$W/at" -- \
		python3 "$W/loader.py" "$W/at/samples" $((job * 6000)) 6000 "$(control && echo 50 || echo 200)" "$W/notes/$job" 2>/dev/null
done
samples() { cat "$W"/notes/? 2>/dev/null | awk '{ sum += $1 } END { print sum + 0 }'; }
under_way() { [ "$(samples)" -gt 3000 ]; }
within 60 under_way || broken "the loaders didn't start"

began=$SECONDS before=$(samples)
(LIMIT=60 as 61003 worker-2 warm env >/dev/null 2>&1 && echo "took $((SECONDS - began)) s" >"$W/warmed") &
warmer=$!
LIMIT=60 as 61002 worker-2 run --at "$W/at" -- cat "$W/at/models/f0" >"$W/model" 2>/dev/null
took=$((SECONDS - began)) meanwhile=$(($(samples) - before))
wait $warmer
warmed=$(cat "$W/warmed" 2>/dev/null || echo "didn't end in 60 s")
echo "problems in status: $(problems source)"
[ $meanwhile -gt $((100 * took)) ] || [ $took -lt 5 ] || broken "the loaders read only $meanwhile files in $took s"
cmp -s "$W/model" "$DATA/models/f0" ||
	bug "a job got $(stat -c %s "$W/model") bytes of a 2 MiB file in $took s, while another user's jobs read $meanwhile cold files; a warm of 20 small files $warmed"
held "the file took $took s, while the other user's jobs read $meanwhile cold files; the warm $warmed"
