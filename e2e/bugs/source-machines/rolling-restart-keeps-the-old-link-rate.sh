#!/bin/bash
# `link_rate` caps the link once the daemons have restarted with it (LINK12, TEAM8). The operator sets it on both machines, restarts the
# reader, hands over to it, and restarts the other. A handover keeps what `limit` has set, but also the last taker's old config, so no
# machine has a cap. In the control both restart with no handover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" 20M && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
must within 30 all_have 1
must sed -i "/^\[source\]/a link_rate = '8Mbit'" "$LAB/source.toml" "$LAB/reader-0.toml"
taker=source
lab kill reader-0 && must lab start reader-0
must within 30 all_have 1
control || { must on reader-0 handover >/dev/null && taker=reader-0; }
lab kill source && must lab start source
must within 30 all_have 1 $taker
began=$SECONDS
must on worker-0 warm file >/dev/null
[ $((SECONDS - began)) -ge 12 ] || bug "with link_rate at 1 MB/s on both machines, 20 MB crossed in $((SECONDS - began)) s, and \`limit\` says: $(on $taker limit | paste -sd' ')"
held "the cap applies"
