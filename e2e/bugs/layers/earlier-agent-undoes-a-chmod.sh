#!/bin/bash
# Two workers share a DIR, and one still has the agent of cbeea918. A job there writes a log in a directory. Meanwhile one on the upgraded worker closes
# that directory and puts a result in it. When the first ends, the directory is open again, and another user reads the result. In the control both are upgraded.
# Promise (writable.md): "No copy is open to a user whom its original keeps out". CHANGELOG.md: "An earlier release refuses a `DIR` that this one has written".
#   FARSNAP_OLD=PATH   cbeea918, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive cbeea918 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build cbeea918"
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
site
must ada mkdir -m 755 "$KEPT"
! control || old=$TESTED
must install -m 755 "$old" "$W/bin/farsnap"
must lab kill worker-1 && FARSNAP=$old must lab start worker-1
NODE=1 background job "echo log >p/out/log; $GATE" --pin trial
logger=$!
at_gate
must install -m 755 "$TESTED" "$W/bin/farsnap"
must job 'umask 022; chmod 700 p/out; echo secret >p/out/result' --pin trial
! as $BOB grep -sq secret "$KEPT/p/out/result" || broken "bob reads it at once"
open_gate
wait $logger
status=$?
! as $BOB grep -sq secret "$KEPT/p/out/result" || bug "the only chmod gave 700; the other job exited with $status, DIR has $(stat -c %a "$KEPT/p/out"), and bob reads the result"
held "the result is closed to bob, and the other job exited with $status"
