#!/bin/bash
# The agent and its keeper are killed together, as by `systemctl kill`. The next agent removes the dead `mount` from under a running
# job, which then sees an empty tree, and no error. Breaks TREE1, TREE2 and MOUNT2. In the control only the agent is killed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
touch "$DATA"/shard-{1..3}
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view at 0 --pin job
shards() { timeout 30 python3 -c 'import os, sys; print(len(os.listdir(sys.argv[1])))' "$W/at" 2>"$W/error"; }
[ "$(shards)" = 3 ] || broken "the view lacks its files"

agent=$(pid worker-0)
keeper=$(pgrep -P "$agent" -f farsnap-keeper) || broken "the agent has no keeper"
control && keeper=
# shellcheck disable=SC2086 # There may be no keeper to signal.
must kill -KILL "$agent" $keeper
within 20 gone "$agent" || broken "the agent lives on"
must lab start worker-0
count=$(shards) || { ! control && held "the listing failed: $(tail -1 "$W/error")"; } || broken "the listing failed"
[ "$count" = 3 ] || bug "the job listed 3 shards, and then $count, with no error"
held "the job listed 3 shards again"
