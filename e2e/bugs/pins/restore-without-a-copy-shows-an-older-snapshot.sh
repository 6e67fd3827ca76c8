#!/bin/bash
# A `directory` source can't write beside its snapshots. source.dir and the catalog node are restored, the only store is wiped, and the
# source restarts again. A new job gets an older snapshot than was shown. Breaks B2. In the control catalog_copy is set.
#   PLACE=lost   the second place is lost too, and no agent remembers
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
. "$(dirname "$0")/../helpers/late.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
read_only_copies
up --source "directory:$W/read-only/*" --catalogs 1 --stores 1 --rtt 2ms
! control || set_catalog_copy
must snap >/dev/null
back_up source catalog-0
change 2 && must snap >/dev/null
change 3 && must snap >/dev/null

each pause worker-0
each wipe store-0
! place_is_lost || each wipe worker-1 # It has seen 3.
restore source catalog-0
lose_place
each start source catalog-0
control || early_head 2 catalog-0
each kill source catalog-0
each start source catalog-0 store-0
! place_is_lost || each start worker-1
first=$(LIMIT=60 shown 1)
[ -n "$first" ] || broken "no job starts"
[ "$first" -ge 3 ] || bug "a new job got snapshot $first, after 3 had been shown"
held "a new job got snapshot $first"
