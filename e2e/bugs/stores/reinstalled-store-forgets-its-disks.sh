#!/bin/bash
# A store never writes to a mount point whose disk isn't mounted.
# Here a machine's system disk, with `node.dir`, is replaced, and the store serves again from its two data disks. At a later start
# neither is mounted. In the control `node.dir` stays. Breaks STORE13.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/in" 30 1M
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 2ms
dirs_are() { must sed -i "/^dirs = /d; /^\[node.store\]/a dirs = [$1]" "$LAB/store-0.toml"; }
must lab wipe store-0
disk "$W/d1" 600M && disk "$W/d2" 600M
dirs_are "'$W/d1', '$W/d2'"
must lab start store-0
must on worker-0 warm in >/dev/null 2>&1
must settle
must stop store-0
control || must lab wipe store-0
must lab start store-0
must settle

must stop store-0
must umount "$W/d1" "$W/d2"
start_by_hand store-0
sleep 8
kill $! 2>/dev/null
wait $!
[ ! -e "$W/d1/store" ] || bug "the store had served from both disks since, but it wrote $(du -smc "$W/d1" "$W/d2" | tail -n 1 | cut -f1) MiB to the bare mount points"
held "nothing is written to the mount points"
