#!/bin/bash
# Kept files are never evicted, and an evacuation that doesn't fit gives its room back (KEEP1, CHECK6, STORE24). One user's pin is too large to evacuate. For
# the length of each try, `ruleRoom` falls below a rule's size, though the marked blocks' own limit doesn't. `fitLocked` then drops the whole rule, and
# the try's fetches evict it. In the control that pin's hold is within the budget.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 76 1M && fill "$DATA/big" 100 1M && fill "$DATA/data" 160 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --store-capacity 200MiB --rtt 2ms --rate 200Mbit/s --hold-budget "$(control && echo 900MB || echo 1MB)" 2>/dev/null
must on worker-0 keep --wait env >/dev/null 2>&1
must view job 1 --pin job --subtree big
pass() { on worker-0 run --at "$W/at" -- sh -c "cat $W/at/data/*" >/dev/null 2>&1; }
must pass
fill "$DATA/big" 100 1M && must snap >/dev/null
passes() { while [ ! -e "$W/end" ] && pass; do :; done; }
background passes
on_exit "touch $W/end"
evicted() { cold=$(cold_kb env) && [ "$cold" -gt 0 ]; }
! within "$(control && echo 30 || echo 90)" evicted || bug "the rule is \"$(rule_state)\", and $cold KiB of it were evicted. status has: $(problems)"
held "the kept files stayed"
