#!/bin/bash
# A job reads all of an evacuated sparse file, and status shows no store copying. One store is then lost, and the link is cut.
# The file can't be read again: the zeros of its unlisted holes had one copy, and its map is used only once the source has said "gone".
# Breaks hydrated-stays, and "a lost store costs no hydrated block". The control leaves the file unchanged, and so not evacuated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
mkdir "$DATA/in"
must python3 -c '
import os, sys
with open(sys.argv[1], "wb") as f:
    for i in range(620):
        f.seek(i << 20)
        f.write(os.urandom(100))' "$DATA/in/image"
fill "$DATA/other" 20 64K
sums "$DATA/in" >"$W/sums"
up --source "btrfs:$DATA" --catalogs 1 --stores 3 --workers 2 --hold-budget 100KB --rtt 2ms
must view first 0 --pin job
must view second 1 --pin job
control || echo new >"$DATA/in/image"
fill "$DATA/other" 20 64K
must snap >/dev/null
within 90 released 1 || broken "the pin wasn't evacuated"

[ "$(good "$W/first/in" "$W/sums" 90)" = 1 ] || broken "the first read"
must settle
must lab wipe store-0
must lab start store-0
must settle
must "$FARSNAP" lab link "$LAB" cut >/dev/null
[ "$(good "$W/second/in" "$W/sums" 45)" = 1 ] || bug "a file that was read whole still waits for the source after 45 s, though only one store was lost"
held "the file reads without the source"
