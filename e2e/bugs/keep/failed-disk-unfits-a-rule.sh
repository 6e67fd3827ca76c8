#!/bin/bash
# Kept files can't be evicted until their rule goes, and a rule is unfit only if it outgrows its room. Here one disk of one store is
# unmounted for a while. The rule loses all protection, on the sound disks too, and a job's pass evicts it. The control stops
# that whole store, which takes away more room. Breaks KEEP1, KEEP5, CHECK6. It is lead D13.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 44 1M
fill "$DATA/data" 160 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --disks 2 --store-capacity 128MiB --rtt 2ms
bay=$LAB/data/store-0/disk-1
must stop store-0
move_to_disk "$bay" 300M
must lab start store-0
must on worker-0 keep --wait env >/dev/null 2>&1
must settle
must view scan 0
must view job 1

if control; then must stop store-0; else must umount -l "$bay"; fi
sleep 12
state=$(rule_state)
must timeout 100 cat "$W"/scan/data/* >/dev/null
must lab link cut
if control; then must lab start store-0; else must within 30 mount -o loop "$bay.img" "$bay"; fi
must within 60 disks_are store-0 serving serving
n=$(good_at_once "$W/job/env" "$W/sums" 30)
[ "$n" = 44 ] || bug "with one disk of four away the rule was \"$state\", and with it back $n of its 44 files read without the source"
held "the rule was \"$state\", and all its files read"
