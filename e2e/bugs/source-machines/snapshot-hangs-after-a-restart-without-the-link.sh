#!/bin/bash
# Until a destination has called, `snapshot` returns, or fails after 30 s (SRC14). The link is down, and the taker of two machines
# restarts and adopts a copy. It then waits for a reader to have that, and tells the readers nothing until a destination has called.
# So it adopts no more, `snapshot` hangs, and `status` doesn't say why. In the control the reader is stopped.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
echo 1 >"$DATA/version" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
must within 30 all_have 1
must lab link cut >/dev/null
! control || lab kill reader-0
lab kill source
echo 2 >"$DATA/version" && publish 1002
must lab start source
has_adopted() { [ "$(on source status --json | jq .source.newest.number)" = 2 ] || holds_are "1 2"; }
must within 60 has_adopted
echo 3 >"$DATA/version" && publish 1003
LIMIT=60 on source snapshot
[ $? != 124 ] || bug "\`snapshot\` hadn't returned after 60 s, the source holds $(holds), and status has [$(problems)]"
held "\`snapshot\` returned"
