#!/bin/bash
# A job has loaded a program along a reading list. The voting catalog node then goes down, and a mirror serves its listings.
# Each hydrated file that the job reads now waits half a second for an answer about lists. Breaks CAT1, STORE3.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/program" 100 5000
files "$DATA/data" 2000 100000
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --mirrors 1 --rtt 2ms
must on worker-0 warm program data >/dev/null
# In the control nobody has run the program before, so there is no list to follow.
must view earlier 0
control || read_files "$W/earlier/program" 0 99
sleep 2
must view job 1
read_files "$W/job/program" 0 99

lab kill catalog-0
sleep 2
began=$(now_ms)
for i in $(seq 0 20 1999); do must timeout -s KILL 30 cmp "$W/job/data/f$i" "$DATA/data/f$i"; done
took=$(($(now_ms) - began))
[ "$took" -lt 10000 ] || bug "100 hydrated files of 100 KB took $took ms, with every store and the mirror up"
held "100 hydrated files took $took ms"
