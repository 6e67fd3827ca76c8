#!/bin/bash
# With `kept_for`, a pin that needs an expiring head has all of its files kept (PIN1, DIR5, B9). Here one store of two is down, so a pin has only a first
# copy of what the head lacks, and no snapshot comes for `kept_for`. Its other files are never kept, and one that changes next is lost. The control has both stores.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 2M && cp "$DATA/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '40s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
next 2
must view job 0 --pin job
next 3
control || must lab kill store-1
sleep 45
said=$(on worker-0 status --json | jq -r '"kept \(.stores.kept_bytes / 1024 | floor) KiB; \([.problems[].what] | join("; "))"')
fill "$DATA/file" 1M
rm -r "${COPIES:?}"/{1,2,3}
control || must lab start store-1
next 4
reads "$W/job/file" "$W/expected" || bug "the job got: $WHY. The stores had $said"
held "the pin reads"
