#!/bin/bash
# Directory driver on plain copies. `tar` in place fails for lack of room, and the script goes on to write its status beside
# the copy. The source takes the times for those of a rename, and jobs read cut files with no error. Breaks B1, B3, DIR4.
#   HOW=nested (default): follow is copies/*/data, and the source is up.   HOW=down: follow is copies/*, and it is down meanwhile.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
disk "$W/fs" 20M
copies_source "$W/fs/copies"
for n in $(seq 10); do head -c 1M /dev/urandom >"$DATA/part-$n"; done
if [ "${HOW:-nested}" = nested ]; then
	mkdir "$COPIES/.new" && cp -a "$DATA" "$COPIES/.new/data" && seal "$COPIES/.new/data" && mv "$COPIES/.new" "$COPIES/1"
	small_up --source "directory:$COPIES/*/data"
	mkdir "$COPIES/2"
	copy=$COPIES/2/data
else
	publish 1
	small_up --source "directory:$COPIES/*"
	lab kill source
	copy=$COPIES/2
fi
sleep 0.1
{ sleep 0.05; tar -C "$DATA" -c .; } | { mkdir "$copy" && tar -C "$copy" -x 2>/dev/null; } && broken "the copy had room"
control || touch "$copy.failed"
alive source || must lab start source
try_snap
must view job 0
timeout 30 diff -r "$W/job" "$DATA" >/dev/null || bug "ten files of 1048576 bytes came as $(stat -c %s "$W"/job/* | xargs): $SAID"
held "a new job sees whole files"
