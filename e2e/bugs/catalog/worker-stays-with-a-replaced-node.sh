#!/bin/bash
# A site's catalog node is replaced, and its stores get new addresses. A worker lists both nodes. The old one boots, and the new one
# restarts. The worker turns to the old one and renews its pin there for good, so the pin lapses under a running job.
# Breaks PIN9 and CAT16. In the control the old node stays off.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/replaced.bash"
fill && cp "$DATA/file" "$W/expected" && publish 2
must view job 0 --pin job
old=$(sed -n "s/^catalogs = \[\(.*\)\]/\1/p" "$LAB/worker-0.toml")
each kill catalog-0 $STORES worker-0
replace_catalog $STORES
each kill worker-0
must sed -i "/^catalogs/s/\]/, $old]/" "$LAB/worker-0.toml"
each start worker-0
fill && publish 3

control || start_node "$W/old.toml"
kill $NEW
sleep 8
start_node "$LAB/catalog-0.toml"
must within 30 is catalog-0 true pins
sleep 35
said=$(timeout -s KILL 20 cmp "$W/job/file" "$W/expected" 2>&1) && is catalog-0 'any(.name == "job")' pins && held "the pin lives, and its file reads"
is catalog-0 'all(.name != "job")' pins || broken "the pin lives, but its read gave: ${said:-no answer in 20 s}"
bug "the pin lapsed under a running job, whose read gave: ${said:-no answer in 20 s}"
