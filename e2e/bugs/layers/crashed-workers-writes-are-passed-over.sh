#!/bin/bash
# One ordinary fault, and no race. A job with --writable=DIR has synced its count when its agent and the job die, as in a worker's crash.
# It is run again on another worker, which must not start from the older DIR. In the control the first job ends by itself.
# Promise (writable.md): "When a job ends, even by a kill, ... the next job with that DIR starts with those files".
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 2 --rtt 2ms
job() { on "worker-$1" run --at "$W/at" --pin trial --writable="$W/kept" --writable-size 64MiB -- sh -ec "cd $W/at; $2"; }
must job 0 'echo 1 >count'
background job 0 "echo 100 >count; sync count; echo \$PPID \$\$ >$W/ids; until [ -e $W/go ]; do sleep 0.1; done" >/dev/null 2>&1
first=$!
must within 60 test -s "$W/ids"
read -r run script <"$W/ids"
if control; then touch "$W/go"; else must lab kill worker-0; kill -9 "$run" "$script"; fi
wait $first
sleep 30
said=$(job 1 'echo $(($(cat count) + 1)) >count' 2>&1) || held "the next job was refused: $said"
echo "the site's problems: $(on catalog-0 status --json | jq -c '[.problems[].what]')"
control || { must lab start worker-0; sleep 10; on worker-0 layers; }
found=$(cat "$W/kept/count")
[ "$found" = 101 ] || bug "30 s after the crash the next job succeeded and said \"$said\"; DIR has $found, not 101"
held "the next job found the count"
