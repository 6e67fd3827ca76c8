#!/bin/bash
# A source has no place for a copy of its catalog. source.dir and both destinations' catalog nodes are lost. The second's starts first, ahead of
# its store. A job there pins a new tree under the number of the first's pin, whose cold reads then wait. Breaks PIN1.
# In the control the first site starts first.
#   PLACE=lost   the second place is lost too
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/late.bash"
copies_source
fill "$DATA/f" && publish 1001
read_only_copies
small_up --source "directory:$W/read-only/*" --pin-lifetime 30s --workers 2
second_site b
must within 60 head_is 1 worker-b
must view job 0 --pin job
sleep 5

id=$(pid catalog-b)
kill -9 "$id" && must within 10 gone "$id" && rm -r "$LAB/data/catalog-b"
each wipe source catalog-0
lose_place
fill "$DATA/f" && publish 1002
each start source
! control || { each start catalog-0 && must within 60 head_is 2 && sleep 10; }
kill -STOP "$(pid store-b)"
start_b catalog-b node
early_head 1 catalog-b
kill -CONT "$(pid store-b)"
must view early b --pin early
control || each start catalog-0
old_pin_reads 1001
held "${WHY:-the pin reads}"
