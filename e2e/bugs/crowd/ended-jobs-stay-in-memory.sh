#!/bin/bash
# Short jobs run on a worker, one after another. Each lists 30,000 directories, reads one file of 300 KB and ends. The agent keeps
# every ended job's view for as long as a block that it read ahead is cached, and outgrows its bound. Breaks OPS16, READ14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
# The control's files are one block long, so nothing is read ahead.
files "$DATA/set" 120 "$(control && echo 250000 || echo 300000)"
mkdir "$DATA/runs"
(cd "$DATA/runs" && seq -f 'experiment-with-a-longish-name-%06g' 30000 | xargs mkdir)
up --source "btrfs:$DATA" --workers 1 --rtt 2ms
setting worker-0 agent 'cache_size = "256 MiB"'

for i in $(seq 0 119); do
	must on worker-0 run --at "$W/at" -- sh -c "ls $W/at/runs >/dev/null && cmp $W/at/set/f$i $DATA/set/f$i"
	[ $((i % 20)) -ne 19 ] || echo "after $((i + 1)) jobs: $(peak_mib worker-0) MiB"
done
views=$(on worker-0 status --json | jq '.views | length')
peak=$(peak_mib worker-0)
[ "$peak" -le 640 ] || bug "after 120 jobs that read 36 MB in all, with $views views left, the agent has taken $peak MiB; 2.5 times its cache is 640 MiB"
held "the agent took $peak MiB at most"
