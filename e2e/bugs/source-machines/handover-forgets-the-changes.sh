#!/bin/bash
# The source remembers 30 days of changes, so a resync ships only the net change (TREE4, docs/internals/recovery.md). After a handover,
# the catalog node is restored from a backup that is two small snapshots old. In the control there is no handover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
snapshots_source 1G
python3 -c '
import os, sys
for d in range(40):
    os.mkdir(f"{sys.argv[1]}/d{d}")
    for f in range(1000):
        open(f"{sys.argv[1]}/d{d}/{os.urandom(16).hex()}", "w").close()' "$DATA"
take 1
small_up --source "directory:$SNAPS/*" --readers 1
lab kill catalog-0 && cp -a "$LAB/data/catalog-0" "$W/backup" && must lab start catalog-0
for n in 2 3; do echo $n >"$DATA/version" && take $n && must snap >/dev/null; done
must within 60 all_have 3
must within 60 holds_are 3
sleep 5
taker=source
control || { taker=reader-0 && must on reader-0 handover >/dev/null; }
must on $taker snapshot --wait >/dev/null

sent() { on $taker status --json | jq -e .link.classes.tree.wire_bytes; }
before=$(sent) || broken status
lab wipe catalog-0 && cp -a "$W/backup/." "$LAB/data/catalog-0" && must lab start catalog-0
caught_up() { [ "$(LIMIT=20 on worker-0 run --at "$W/at" -- cat "$W/at/version" 2>/dev/null)" = 3 ]; }
must within 90 caught_up
crossed=$(($(sent) - before))
[ $crossed -lt 100000 ] || bug "one file had changed, but the whole tree crossed the link: $crossed bytes"
held "$crossed bytes of tree crossed"
