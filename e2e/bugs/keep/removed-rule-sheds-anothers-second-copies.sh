#!/bin/bash
# A rule's files are never evicted (KEEP1, CHECK6). One rule stays, while a second is removed and a third takes its room. All live rules fit throughout.
# The removed rule's blocks still count as marked, so the stores pass their limit for marks, and shed the first rule's second copies before they have
# freed those. Then one store stops in an outage. The control has no second rule.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 34 1M && fill "$DATA/old" 40 1M && fill "$DATA/new" 40 1M && fill "$DATA/data" 200 1M && fill "$DATA/early" 60 1M && fill "$DATA/late" 40 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --store-capacity 128MiB --rtt 2ms 2>/dev/null # Rules have 76 MiB.
must within 60 eval 'on worker-0 keep --list --json | jq -e ".room_bytes > 75 * 1048576" >/dev/null'
pass() { must on worker-0 run --at "$W/at" -- sh -c "cat $W/at/$1/* >/dev/null" 2>/dev/null; must settle; }
keep() { must on worker-0 keep --wait --name "$1" "$1" >/dev/null; }
keep env
control || keep old
must settle
must view job 1
pass early && pass new && pass late # The stores are now full, and have put the rules' segments behind those of `new`.
control || must on worker-0 keep --remove old >/dev/null
keep new
pass data
sleep 3
state=$(rule_state) said=$(problems)
must lab link cut
must lab kill store-0
n=$(good_at_once "$W/job/env" "$W/sums" 20)
[[ $n = 34 && $state = kept ]] || bug "74 MiB of rules fit in 76, but the first was \"$state\" ($said); with one store of three down, $n of its 34 files read without the source"
held "the rule is kept, and reads with a store down"
