#!/bin/bash
# A retiring store leaves only once its evacuated data has two other copies (STORE8, STORE22, HOLD7). One store has lost its disks, and a disk of another hangs,
# so that one is retired. The disk answers again while the others' labels are handed over, which a short pause of an heir draws out as much data would.
# Its labels are left out, and its blocks go to the heirs as mere hydrated ones. They are then evicted. In the control the hang ends first. Needs bindfs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/in" 60 200K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --disks 2 --hold-budget 1MB --rtt 2ms
must stop store-0
behind_bindfs "$LAB/data/store-0/disk-1"
must lab start store-0
must view job 0 --pin job --read-timeout 10s
rm -r "${DATA:?}/in" && must snap >/dev/null
must within 60 released 1
must settle

kill -STOP $controller
must lab wipe store-1
must within 60 disks_are store-0 serving failed
must lab start store-1
woken() { [ "$(grep -c "uses a disk again" "$LAB/logs/store-0.log")" -gt "$before" ]; }
before=$(grep -c "uses a disk again" "$LAB/logs/store-0.log")
wake() { kill -CONT $controller && must within 30 woken; }
! control || wake
background on catalog-0 retire store-0 >"$W/said" 2>&1
retire=$!
if ! control; then
	must within 60 eval 'problems | grep -q "evacuated data that it can"'
	heir=$(pid store-2)
	kill -STOP "$heir"
	sleep 1 # The next pass begins, and waits for it.
	wake
	kill -CONT "$heir"
fi
wait $retire || broken "retire: $(cat "$W/said")"
must lab kill store-0
must settle
said=$(problems)
on catalog-0 evict --pin job in >/dev/null 2>&1 # It spares evacuated data, as full stores do.
n=$(good_at_once "$W/job/in" "$W/sums" 30)
[ "$n" = 60 ] || bug "\`retire\` returned and status had \"$said\", but $n of the evacuated pin's 60 files read: $(head -n 1 "$W/errors")"
held "all files read"
