#!/bin/bash
# One of a store's three disks freezes, and later fails. The store must go on, let it be unmounted, write nothing
# to the bare mount point, and take in a new disk. It must then have every block, without the source's help.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
for dir in old new; do fill "$DATA/$dir" 20 1M && sums "$DATA/$dir" >"$W/$dir"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --copies 2 --disks 3 --workers 2 --rtt 2ms
bay=$LAB/data/store-0/disk-1
states() { [ "$(report '[.nodes[] | select(.name == "store-0") | .disks[]?.state] | join(" ")')" = "serving $1 serving" ]; }
lab kill store-0
rm -r "$bay"
disk "$bay" 500M
must lab start store-0
store=$(pid store-0)
view v 0
[ "$(good "$W/v/old" "$W/old")" = 20 ] || broken "the files don't read"

on_exit "fsfreeze -u $bay"
must fsfreeze -f "$bay"
[ "$(good "$W/v/new" "$W/new" 60)" = 20 ] || bug "a frozen disk holds up cold reads"
within 60 states read-only || bug "status doesn't show the frozen disk: $(problems)"
must fsfreeze -u "$bay"
within 60 states serving || bug "the thawed disk isn't used again: $(problems)"

# EXT4_IOC_SHUTDOWN, without a flush
must python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, struct.pack("I", 2))' "$bay"
within 60 states failed || bug "status doesn't show the failed disk: $(problems)"
within 60 umount "$bay" 2>/dev/null || bug "the store keeps the failed disk busy"
within 60 eval "problems | grep -qF 'nothing is mounted at $bay'" || bug "status doesn't name the mount point: $(problems)"
on store-0 doctor 2>&1 | grep -qF "$bay: nothing" || bug "doctor doesn't name the disk"
[ ! -e "$bay/store" ] || bug "the store writes to the bare mount point"

must lab link cut
rm "$bay.img"
disk "$bay" 500M
within 60 states serving && settle || bug "the new disk isn't taken in: $(problems)"
[ "$(pid store-0)" = "$store" ] || bug "the store was restarted"
view w 1
lab wipe store-1
[ "$(good "$W/w/old" "$W/old")" = 20 ] && [ "$(good "$W/w/new" "$W/new")" = 20 ] || bug "the store lacks the lost disk's blocks"
held "the disk was replaced and its blocks were copied again, in one run of the store"
