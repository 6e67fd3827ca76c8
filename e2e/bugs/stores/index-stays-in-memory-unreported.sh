#!/bin/bash
# A store starts on a disk that a writer keeps full. Once there is room, its index must go back to the disk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/common.bash"
btrfs_source 1G
fill "$DATA/d" 6 2M
sums "$DATA/d" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 2ms --hold-budget 1MB
own_disk store-0 200M
disk=$LAB/data/store-0
must on worker-0 pin p
fill "$DATA/d" 6 2M
snap
within 60 released 1 || broken "the pin wasn't evacuated"
lab kill store-0
if ! control; then
	fill_disk "$disk"
	python3 - "$disk/filler-again" <<'END' &
import os, sys, time
file, end = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), time.time() + 8
while time.time() < end:
    try:
        os.write(file, b'x' * 4096)
    except OSError:
        time.sleep(.002)
END
	writer=$!
	sleep .3
fi
timeout 8 "$FARSNAP" lab start "$LAB" store-0
control || wait "$writer"
rm -f "$disk"/filler*
within 60 test -d "$disk/store/index" || bug "the index is still in memory, and status says: $(problems)"
within 60 settled || bug "status says: $(problems)"
lab wipe store-1
lab start store-1
view v 0 --pin p
[ "$(good "$W/v/d" "$W/sums" 30)" = 6 ] || bug "evacuated files don't read"
held "the index is on the disk, and the evacuated files read"
