#!/bin/bash
# Snapshots go on while the source's disk is slow (CHECK11). A `directory` source compares a file whose mode has changed one block at a time,
# so with 20 ms for each read, 400 MB hold up a snapshot for a minute. `lab check` fails its fault `slow-source` so. The control has no delay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
snapshots_source 1G
fill "$DATA/file" 400M && take 1
small_up --source "directory:$SNAPS/*"
if ! control; then
	background strace -f -qq -o /dev/null -p "$(pid source)" -e trace=pread64 -e inject=pread64:delay_enter=20000
	traced() { ! grep -qs '^TracerPid:.0$' "/proc/$(pid source)"/task/*/status; }
	must within 30 traced
fi
chmod 600 "$DATA/file" && take 2
LIMIT=25 snap >/dev/null 2>&1 || bug "a snapshot with one chmod wasn't applied in 25 s"
held "the snapshot was applied"
