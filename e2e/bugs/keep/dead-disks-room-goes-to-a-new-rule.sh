#!/bin/bash
# A new rule that doesn't fit is refused, and kept files are never evicted. Here one of a store's two disks has failed, and a rule fits
# on the other. A second rule is given the failed disk's room. A job's pass then evicts the first rule's files. The control
# makes no second rule. Breaks KEEP1, KEEP4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA/env" 30 1M
fill "$DATA/more" 44 1M
fill "$DATA/data" 160 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --disks 2 --store-capacity 200MiB --rtt 2ms
bay=$LAB/data/store-0/disk-1
must stop store-0
move_to_disk "$bay" 300M
must lab start store-0
must settle
must umount -l "$bay"
must within 30 eval '! disks_are store-0 serving serving'
must on worker-0 keep --wait env >/dev/null 2>&1
second="not made"
control || { LIMIT=30 on worker-0 keep --wait more >/dev/null 2>&1 && second=accepted; }

must view scan 0
must timeout 100 cat "$W"/scan/data/* >/dev/null
cold=$(cold_kb env) || broken "estimate"
[ "$cold" = 0 ] || bug "the second rule was $second, and $cold KiB of the first rule's files is on no store"
held "the second rule was $second, and the first rule's files stayed"
