#!/bin/bash
# Jobs' reads and diffs don't starve each other. The source's disk reads 2 MB a second, and the tree's metadata
# isn't in memory. Eight jobs read cold small files, with 1,600 readers in all. A snapshot with 200 changes, which needs a
# few seconds of that disk, isn't applied for as long as they run. Breaks B8, LINK10. Needs bindfs. The control has 16 readers, who keep the disk full too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/load.bash"
command -v bindfs >/dev/null || broken "install bindfs"
btrfs_source 2G
files "$DATA/samples" 64000 3000
files "$DATA/work" 16000 0
up --source "btrfs:$DATA" --catalogs 1 --rtt 2ms
must on source pause >/dev/null
(cd "$DATA/work" && seq -f f%g 0 80 15999 | xargs touch)

lab kill source
must sync -f "$FS" # Unmounting writes nothing while another mount namespace has a copy of the mount.
must within 20 umount "$FS"
mkdir "$W/fast" "$W/slow"
mv "$FS.img" "$W/fast/img"
must bindfs --read-rate=2M -o direct_io "$W/fast" "$W/slow"
must mount -o loop "$W/slow/img" "$FS"
on_exit "lab kill source; within 30 umount $FS"
must lab start source

mkdir -m 777 "$W/notes"
for job in 0 1 2 3 4 5 6 7; do
	on_exit "touch $W/notes/$job.stop"
	LIMIT=200 background as 61001 "worker-$((job % 2))" run --at "$W/at" -- \
		python3 "$W/loader.py" "$W/at/samples" $((job * 8000)) 8000 "$(control && echo 2 || echo 200)" "$W/notes/$job" 2>/dev/null
done
samples() { cat "$W"/notes/? 2>/dev/null | awk '{ sum += $1 } END { print sum + 0 }'; }
under_way() { [ "$(samples)" -gt 1000 ]; }
within 60 under_way || broken "the loaders didn't start"

began=$SECONDS before=$(samples)
background on source resume >/dev/null 2>&1
sleep 1
LIMIT=120 snap >"$W/said" 2>&1
status=$? took=$((SECONDS - began)) meanwhile=$(($(samples) - before))
echo "problems in status: $(problems source)"
[ $status -ne 124 ] || bug "the snapshot wasn't applied in $took s, while the jobs read $meanwhile cold files"
[ $status -eq 0 ] || broken "$(tail -1 "$W/said")"
held "the snapshot was applied in $took s, while the jobs read $meanwhile cold files"
