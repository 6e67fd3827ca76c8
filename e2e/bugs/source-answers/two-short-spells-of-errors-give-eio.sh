#!/bin/bash
# The source's disk gives errors for 5 s, and the job that waits is cancelled. Later it gives errors for 3 s again. The source
# takes both for one spell of over 10 s, and the next job gets EIO for a sound file. In the control nobody reads in the first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
FS=$W/fs
must truncate -s 100M "$FS.img"
must mkfs.ext4 -q -b 4096 "$FS.img"
faulty_disk "$FS"
copies_source "$FS/copies"
head -c 64K /dev/urandom >"$DATA/file"
publish 1
small_up --source "directory:$COPIES/*"
block=$(filefrag -e "$COPIES/1/file" | awk '$1 == "0:" { print $4 + 0 }')
fail() {
	echo $((block * 4096)) >"$FS.img.bad"
	must dd if="$COPIES/1/file" iflag=nocache count=0 status=none
	! cat "$COPIES/1/file" >/dev/null 2>&1 || broken "the sector reads"
}

must view first 0
fail
control || timeout -s KILL 3 cat "$W/first/file" >/dev/null
must on worker-0 unmount "$W/first"
sleep 2
rm "$FS.img.bad"
must cmp "$COPIES/1/file" "$DATA/file"
sleep 15

must view second 0
fail
background cmp "$W/second/file" "$DATA/file" >"$W/got" 2>&1
reader=$!
sleep 3
rm "$FS.img.bad"
within 30 gone $reader || bug "the read still waits"
wait $reader || bug "after errors of 3 s, the job got: $(sed "s|$W/||" "$W/got")"
held "the job waited, and read its file"
