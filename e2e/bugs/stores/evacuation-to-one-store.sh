#!/bin/bash
# A site has one store. A pin is evacuated and the source deletes its snapshot, so the only copy is on one disk, with no
# problem in `status`. That disk is lost, and so are the files. The control has two stores.
# Cause: placer.keepBatch in internal/store/evacuate.go is content with one copy if there is one store, as stores.md says.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
stores=1
! control || stores=2
btrfs_source 300M
fill "$DATA/in" 40 128K
sums "$DATA/in" >"$W/sums"
up_or_refused --source "btrfs:$DATA" --catalogs 1 --stores $stores --workers 1 --rtt 5ms --hold-budget 1MB
must view job 0 --pin job
fill "$DATA/in" 40 128K
must snap >/dev/null
within 60 released 1 on source || { ! control || broken "no evacuation"; }
must settle $stores on catalog-0
health=$(on catalog-0 status --json | jq '.problems | length')

must lab wipe store-0
must lab start store-0
n=$(good "$W/job/in" "$W/sums" 60)
[ "$n" = 40 ] || bug "the source let its copy go, and after one disk was lost $n of 40 files read; status had shown $health problems"
held "all 40 files read after one disk was lost"
