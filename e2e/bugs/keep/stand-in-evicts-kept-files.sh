#!/bin/bash
# Kept files can't be evicted, and `kept` means that all are hydrated. Here `copies` is 1, and one store's disk has failed, while
# its process runs. The others fetch its part of a rule, but don't protect it, since that store still answers. A job's
# pass evicts it, and the rule goes on saying `kept`. The control kills that store instead. Breaks KEEP1, CHECK6, STORE16.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 20 1M
fill "$DATA/data" 200 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --copies 1 --store-capacity 60MiB --rtt 2ms
own_disk store-0 300M
must settle
if control; then must lab kill store-0; else fail_disk "$LAB/data/store-0"; fi
must on worker-0 keep --wait env >/dev/null 2>&1
must view scan 0
must view job 1
[ "$(cold_kb env)" = 0 ] || broken "the rule's files aren't hydrated"
sleep 35 # The rule is checked again ever more rarely: after 10 s, 20 s more, 40 s more, and so on up to an hour.

must timeout 100 cat "$W"/scan/data/* >/dev/null
state=$(rule_state) cold=$(cold_kb env)
must lab link cut
n=$(good_at_once "$W/job/env" "$W/sums" 30)
[ "$n" = 20 ] || bug "after a job's pass the rule is \"$state\", but $cold KiB of it is cold, and $n of its 20 files read without the source"
held "the rule is \"$state\", and all its files read"
