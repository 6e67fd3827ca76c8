#!/bin/bash
# Directory driver, two sites. source.dir and the first site's catalog node are lost together. The source recovers from the second site,
# and saves that catalog over its copy, which alone had the tree of the first site's evacuated pin. That pin ends.
# Breaks PIN1. In the control the second site is down, so the source restores the copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
copies_source 300M
fill "$DATA/f" 8M && publish 1001
small_up --source "directory:$COPIES/*" --hold-budget 1MB
must view job 0 --pin job
fill "$DATA/f" 8M && publish 1002
must snap >/dev/null
must within 90 is_released 1
rm -rf "${COPIES:?}/1001"
second_site other
must within 90 head_is 2 worker-b

lab wipe source && lab wipe catalog-0
control && kill -9 "$(pid catalog-b)"
must lab start source
if ! control; then
	echo 3 >"$DATA/version" && publish 1003
	must on source snapshot >/dev/null
fi
must lab start catalog-0
must within 90 head_is 2
sleep 10
said=$(LIMIT=60 on worker-0 run --at "$W/at" --pin job -- cmp "$W/at/f" "$W/truth/1001/f" 2>&1) || bug "nobody ended the pin, and its next step gives: $said"
held "the evacuated pin reads"
