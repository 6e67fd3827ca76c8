#!/bin/bash
# Look-ahead leaves out only what its user may not read, and jobs go on through an upgrade (UP9). A job with --look-ahead begins under ca881442. After the upgrade
# it loads an environment that it may read by its group, and waits for the link at every file. In the control everyone may read that. It needs jq.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive ca881442 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build ca881442"
btrfs_source 300M
files "$DATA/env" 300 3000
chgrp -R 61001 "$DATA/env" && chmod -R a+rX "$DATA"
control || chmod -R o= "$DATA/env"
mkdir -m 777 "$W/out"
FARSNAP=$W/program
must install -m 755 "$old" "$FARSNAP"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 40ms
cat >"$W/job.sh" <<'SH'
touch out/begun
until [ -e go ]; do sleep 0.1; done
cat at/env/* >/dev/null && ./program status --json >out/status
SH
chmod a+r "$W/job.sh"
background as_user env -C "$W" "$FARSNAP" run --at at --look-ahead -- sh job.sh 2>"$W/said"
job=$!
must within 30 test -e "$W/out/begun"
rm "$FARSNAP" && must install -m 755 "$TESTED" "$FARSNAP"
for who in source catalog-0 store-0 worker-0; do lab kill $who && must lab start $who; done
touch "$W/go"
wait $job
waits=$(jq -e '[.. | .cold_waits? // empty] | max' "$W/out/status") || broken "the job failed: $(cat "$W/said")"
[ "$waits" -lt 200 ] || bug "the job waited for the link at $waits of its 300 files"
held "the job waited for the link at $waits of its 300 files"
