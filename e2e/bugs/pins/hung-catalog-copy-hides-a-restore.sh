#!/bin/bash
# Directory driver. source.dir and the catalog node are restored, the only store is wiped, and reads of `catalog_copy` hang.
# A new job gets an older snapshot than was shown. Breaks B2. In the control nothing hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source
change() { echo "$1" >"$DATA/version" && publish $((1000 + $1)); }
change 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 1 --rtt 2ms
set_catalog_copy
must snap >/dev/null
back_up source catalog-0
change 2 && must snap >/dev/null
change 3 && must snap >/dev/null

each pause worker-0
each wipe store-0
restore source catalog-0
index=$(echo "$W"/kept/.farsnap-copy-*/.farsnap-catalog.json)
control || { must mv "$index" "$W/index" && must mkfifo "$index"; } # Opening it hangs.
each start source catalog-0 store-0
first=$(LIMIT=40 shown 1)
if [ -z "$first" ] && ! control; then
	each kill source
	must mv "$W/index" "$index"
	each start source
	first=$(LIMIT=60 shown 1)
fi
[ -n "$first" ] || broken "no job starts once the disk answers"
[ "$first" -ge 3 ] || bug "a new job got snapshot $first, after 3 had been shown"
held "a new job got snapshot $first"
