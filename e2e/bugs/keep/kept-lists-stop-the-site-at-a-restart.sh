#!/bin/bash
# After all catalog nodes have restarted, new jobs start. Three users each keep one list of 50,000 files, which is half of
# what one `keep` may have, and far under the site's 64 MiB. Then the catalog nodes are stopped and started, as for a reboot.
# They never serve again: no job starts, no snapshot is applied, and no rule can be removed. In the control two users do so.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 1G
mkdir "$DATA/blobs" && echo one >"$DATA/file"
python3 - "$DATA" >"$W/list" <<-'END'
	import os, sys
	for _ in range(50000):
	    name = "blobs/" + os.urandom(32).hex()
	    open(f"{sys.argv[1]}/{name}", "w").close()
	    print(name)
END
up --source "btrfs:$DATA" --workers 1 --rtt 2ms
must on worker-0 pin job >/dev/null
for user in 1001 1002 $(control || echo 1003); do
	must as "$user" worker-0 keep --wait --from "$W/list" >/dev/null 2>&1
done

for node in catalog-{0,1,2}; do kill "$(pid "$node")"; done
for node in catalog-{0,1,2}; do must within 30 eval "! alive $node"; done
for node in catalog-{0,1,2}; do must lab start "$node"; done
[ "$(LIMIT=90 on worker-0 run --at "$W/at" --pin job -- cat "$W/at/file" 2>/dev/null)" != one ] || held "a job started"
LIMIT=10 on catalog-0 keep --remove --user 1003 --from "$W/list" >/dev/null 2>&1
bug "no job started in 90 s, and keep --remove gave status $?. The log says: $(grep -h -o -m 1 "one change.*MiB" "$LAB"/logs/catalog-*.log | head -n 1)"
