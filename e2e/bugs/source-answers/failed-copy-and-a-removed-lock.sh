#!/bin/bash
# Directory driver on plain copies. While the source is down, `tar` copies in place and fails, and its script at once removes a lock
# beside the copy. That stamps the parent just as a rename does, so the source publishes the half. Breaks B1, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
for n in $(seq 10); do head -c 100K /dev/urandom >"$DATA/part-$n"; done
publish 1
small_up --source "directory:$COPIES/*"

control || lab kill source
must tar -C "$DATA" -cf "$W/all.tar" .
ms() { stat -c "%.3$1" "$2" | tr -d .; }
fail() { # until a busy machine lets the two steps follow closely
	rm -rf "$COPIES/2"
	touch "$COPIES/.lock"
	sleep 0.05
	mkdir "$COPIES/2"
	sleep 0.05
	head -c 450K "$W/all.tar" | tar -C "$COPIES/2" -x 2>/dev/null && broken "the copy ended well"
	rm "$COPIES/.lock"
	[ $(($(ms Y "$COPIES") - $(ms Z "$COPIES/2"))) -le 8 ]
}
must within 60 fail
alive source || must lab start source
try_snap
must view job 0
files=$(ls "$W/job" | wc -l)
[ "$files" = 10 ] || bug "a new job sees $files of 10 files; status: $(problems)"
held "the half-made copy wasn't published"
