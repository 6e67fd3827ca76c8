#!/bin/bash
# Kept files can't be evicted until their rule goes, and a rule keeps the room that it had (KEEP1, CHECK6). A rule has grown by 4%, which `promiseToRecord`
# doesn't record. The machine with the leader and the largest store reboots, and its store is late. The new leader goes by the old promise, finds that even
# the last snapshot's files exceed it, and drops the whole rule. In the control the rule had that size from the start.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source 1G
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 'store = "256 MB"' && node s2 22 'store = "400 MB"' && node s3 23 'store = "256 MB"' && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must settle c1
rules() { at w1 keep --list --json; }
part=$(($(rules | jq .room_bytes) / 100))
grow() { files "$DATA/env/more" 3 $part && must snapshot; }
files "$DATA/env" 85 $part && must snapshot
! control || grow
must at w1 keep --wait env >/dev/null
sleep 3
control || grow
echo news >"$DATA/other" && must snapshot
must at w1 keep --list --wait >/dev/null
sleep 3

stop c1 s2 && start c1
within 15 eval 'rules | jq -e ".rules[0].state == \"unfit\"" >/dev/null'
state=$(rules | jq -r '.rules[0].state')
at w1 evict env >/dev/null 2>&1
cold=$(cold_bytes w1 env 2>/dev/null)
[ "$cold" = 0 ] || bug "nothing in the rule had changed, but it was $state, and evict took $cold bytes of it from the stores that run"
held "the rule was $state, and its files stayed"
