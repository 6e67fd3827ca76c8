#!/bin/bash
# Directory driver on plain copies. While the source is down, `tar` copies in place, stalls, and gives up. An old copy is then
# pruned. The times are those of the manual's recipe, so the source publishes the half. Breaks B1, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
for n in $(seq 10); do head -c 100K /dev/urandom >"$DATA/part-$n"; done
publish 0
publish 1
small_up --source "directory:$COPIES/*"

control || lab kill source
must tar -C "$DATA" -cf "$W/all.tar" .
mkdir "$COPIES/2"
{ head -c 450K "$W/all.tar"; sleep 1; } | tar -C "$COPIES/2" -x 2>/dev/null && broken "the copy ended well"
sleep 0.1
must rm -r "$COPIES/0"
alive source || must lab start source
try_snap
must view job 0
files=$(ls "$W/job" | wc -l)
[ "$files" = 10 ] || bug "a new job sees $files of 10 files; status: $(problems)"
held "the half-made copy wasn't published"
