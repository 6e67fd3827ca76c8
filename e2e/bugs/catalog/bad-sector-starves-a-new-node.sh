#!/bin/bash
# One sector of catalog-0 gives EIO, and catalog-2 gets a new disk. It asks catalog-0 for the tree for ever, and never
# catalog-1, which is sound. Breaks CAT2, CAT17, CAT18. In the control the sector is on catalog-1.
# shellcheck disable=SC2119,SC2317
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/faults.bash"
up --source synthetic:20K --seed 1 --stores 1 --workers 1 --rtt 2ms
if control; then sick=catalog-1; else sick=catalog-0; fi
must within 30 has_tree $sick
checked_disk $sick
bad_sector $sick 80 eio
must lab start $sick
must within 30 has_tree $sick
sleep 3
must lab wipe catalog-2
must lab start catalog-2

within 60 has_tree catalog-2 || bug "catalog-2 has no tree after 60 s, though catalog-1 is sound; status says: $(problems)"
held "catalog-2 got the tree"
