#!/bin/bash
# A store's file system fills while the store is down. Started again, it hangs in opening its index: it neither evicts nor serves
# what it has, even once there is room again. Breaks STORE14 and B7. In the control the disk has room.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 1G
fill "$DATA/old" 60M && fill "$DATA/f"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --copies 1 --rtt 2ms
own_disk store-0 400M
must view first 0 && must view second 1
must timeout 100 cat "$W/first/old" "$W/first/f" >/dev/null

lab kill store-0
control || fill_disk "$LAB/data/store-0"
start_store() { timeout 15 "$FARSNAP" lab start "$LAB" store-0 2>/dev/null; }
start_store || start_store
reads "$W/second/f" "$DATA/f" 30 && held "the store serves"
first=$WHY
alive store-0 && state="is running" || state="has exited"
rm "$LAB/data/store-0"/filler*
reads "$W/second/f" "$DATA/f" 20 && WHY="it reads"
bug "a hydrated file gives: $first; the store $state; with room made again: $WHY"
