#!/bin/bash
# A program under gdb waits for a paused catalog node, and its user presses Ctrl-C to see where. The agent takes the pending signal
# for the program's death, which under a debugger it isn't. After `continue`, the call has failed with EINTR. Breaks READ2, READ3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
btrfs_source
must mkdir -p "$DATA/a/b"
echo right >"$DATA/a/b/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 1ms
must view job 0
lab pause catalog-0

background timeout -k 5 60 gdb -nx -batch -iex 'set debuginfod enabled off' -ex run -ex continue \
	--args sh -c "echo \$\$ >$W/pid; exec cat $W/job/a/b/file >$W/out 2>&1" >"$W/gdb.out" 2>&1
debugger=$!
waits() { grep -qs request_wait_answer "/proc/$(cat "$W/pid" 2>/dev/null)/stack"; }
must within 30 waits
control || kill -INT "$(cat "$W/pid")"
sleep 3
lab resume catalog-0
wait $debugger
[ "$(cat "$W/out")" = right ] || bug "cat should have waited and printed \"right\", and said: $(cat "$W/out")"
held "cat waited, and read the file"
