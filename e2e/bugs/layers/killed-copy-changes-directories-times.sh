#!/bin/bash
# A job appends to a large file. The agent is killed while it copies that out, and then finishes the copy. The next job finds the
# directories above it, whose times the job did not change, with the time of the copy. In the control nothing is killed.
# Promise (writable.md): what is kept has its "modification times".
# Cause: writer.finish sets the directories' times only at a copy's end, and the next copy's enter, in layer/receive.go, keeps the time that it finds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/a" && echo old >"$DATA/p/a/f" && chown -R $ADA:$ADA "$DATA/p" && touch -d @1000000000 "$DATA/p/a" "$DATA/p"
site
SIZE=400MiB
background job 'head -c 300M /dev/zero >>p/a/f' --pin trial 2>/dev/null
first=$!
if ! control; then
	agent=$(pid worker-0)
	must timeout 60 sh -c "until [ -d $KEPT/p/a ]; do :; done"
	kill -9 "$agent"
	within 10 gone "$agent"
	[ ! -e "$KEPT/p/a/f" ] || broken "the copy ended before the kill"
	must lab start worker-0
fi
wait $first
must within 60 no_layers
found=$(job 'stat -c %Y p' --pin trial) || broken "the next job failed"
[ "$found" = 1000000000 ] || bug "no job changed the time of p, 1000000000, and the next job finds $found"
held "the time was kept"
