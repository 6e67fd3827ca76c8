#!/bin/bash
# When a job ends, even by a kill, the next job with its DIR starts with its files. Here a `farsnap run` is killed while its agent is slow, and
# the next starts at once on another worker. It must wait for the count. In the control it starts after the copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
background job "echo 100 >p/count; echo \$PPID \$\$ >\$OUT/ids; $GATE" --pin trial >/dev/null 2>&1
first=$!
on_exit open_gate
at_gate
agent=$(pid worker-0)
on_exit "kill -CONT $agent"
control || must kill -STOP "$agent"
read -r run script <"$OUT/ids"
must kill -9 "$run"
kill -9 "$script" 2>/dev/null
wait $first
! control || must within 60 no_layers
NODE=1 background job 'echo $(($(cat p/count 2>/dev/null || echo 0) + 1)) >p/count' --pin trial
next=$!
sleep 5
must kill -CONT "$agent"
must wait $next
must within 60 no_layers
found=$(cat "$KEPT/p/count")
[ "$found" = 101 ] || bug "the killed job had counted to 100 and the next added one, and DIR has $found"
held "the next job found the count"
