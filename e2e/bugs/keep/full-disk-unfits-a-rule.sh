#!/bin/bash
# Kept files can't be evicted until their rule goes, and one store's fault costs none of the other's copies (KEEP1, KEEP5, CHECK6). Something else fills the
# file system of one store of two for a while. Its room leaves the sum at once, so the rule is dropped, and a job's pass evicts it from the sound store too.
# The control stops that whole store, which takes away no less room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 36 1M && fill "$DATA/data" 160 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --store-capacity 128MiB --rtt 2ms 2>/dev/null # Rules have 51 MiB.
mkfs.ext4() { command mkfs.ext4 -m 0 "$@"; }
own_disk store-0 300M
dir=$LAB/data/store-0
must on worker-0 keep --wait env >/dev/null 2>&1
must settle
must view scan 0
must view job 1

# crowd_out: takes whatever room the store frees, as a growing log would.
crowd_out() { while [ ! -e "$W/end" ]; do head -c 300M /dev/zero >>"$dir/filler" 2>/dev/null; sleep 0.2; done; }
on_exit "touch $W/end"
if control; then must stop store-0; else background crowd_out; fi
within 40 eval '[ "$(rule_state)" = unfit ]'
state=$(rule_state)
must timeout 100 cat "$W"/scan/data/* >/dev/null
must lab link cut
touch "$W/end"
if control; then must lab start store-0; else wait $! && must rm "$dir/filler"; fi
n=$(good_at_once "$W/job/env" "$W/sums" 20)
[ "$n" = 36 ] || bug "with one store's disk full the rule was \"$state\", and afterwards $n of its 36 files read without the source"
held "the rule was \"$state\", and all its files read"
