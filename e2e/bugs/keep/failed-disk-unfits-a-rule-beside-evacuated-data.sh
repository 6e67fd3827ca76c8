#!/bin/bash
# Kept files can't be evicted until their rule goes, and a failed disk ends no rule's promise (KEEP1, KEEP5, CHECK6). A rule fits beside an evacuated pin.
# One disk of four is unmounted for a while, and its evacuated blocks are copied to another. They then count on both, so the rule is overdrawn, and the
# absent disk's room is taken from it as well. It loses all protection, on the sound store too, and a job's pass evicts it. The control stops that whole store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 47 1M && fill "$DATA/old" 100 256K && fill "$DATA/data" 160 1M
sums "$DATA/env" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --disks 2 --store-capacity 128MiB --hold-budget 1MB --rtt 2ms 2>/dev/null
bay=$LAB/data/store-0/disk-1
must stop store-0
move_to_disk "$bay" 300M
must lab start store-0
must on worker-0 pin old --subtree old >/dev/null
rm -r "${DATA:?}/old" && must snap >/dev/null
must within 60 released 1
must on worker-0 keep --wait env >/dev/null 2>&1
must settle
[ "$(rule_state)" = kept ] || broken "the rule doesn't fit beside the pin"
must view scan 0
must view job 1

if control; then must stop store-0; else must umount -l "$bay"; fi
within 25 eval '[ "$(rule_state)" = unfit ]'
state=$(rule_state)
must timeout 100 cat "$W"/scan/data/* >/dev/null
must lab link cut
if control; then must lab start store-0; else must within 30 mount -o loop "$bay.img" "$bay"; fi
must within 60 disks_are store-0 serving serving
n=$(good_at_once "$W/job/env" "$W/sums" 20)
[ "$n" = 47 ] || bug "with one disk of four away the rule was \"$state\", and with it back $n of its 47 files read without the source"
held "the rule was \"$state\", and all its files read"
