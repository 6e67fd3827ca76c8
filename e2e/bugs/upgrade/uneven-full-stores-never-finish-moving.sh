#!/bin/bash
# After an upgrade from c593eaaa, stores move their blocks once. Here they are full of small files, 64 of which now share their stores. So some are due more than
# they have room for, and nothing is evicted for the move. The others can't finish, and those blocks' readers take a second hop. In the control the stores have room.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
use_release c593eaaa "${FARSNAP_OLD:-}"
btrfs_source
head -c 100M /dev/urandom | split -b 64K -a 4 - "$DATA/"
capacity=24MiB
! control || capacity=200MiB
up --source "btrfs:$DATA" --catalogs 1 --stores 5 --workers 2 --rtt 2ms --store-capacity $capacity 2>/dev/null
must job 0 -- sh -c "cat $W/at/* >/dev/null" 2>/dev/null
sleep 3 # Eviction ends.
upgrade
each start source destination worker-0
moved() { find "$LAB/data" -name 'grouped*' | wc -l; }
must within 60 is catalog-0 '[.nodes[] | select(.role == "store") | .state] | length == 5 and . - ["serving", "copying"] == []' status
within "$(control && echo 120 || echo 30)" eval '[ "$(moved)" = 5 ]' || bug "only $(moved) of 5 stores have moved their blocks"
held "all stores have moved their blocks"
