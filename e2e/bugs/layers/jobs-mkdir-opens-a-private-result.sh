#!/bin/bash
# No fault. Two jobs share a DIR. One makes out with mode 700, writes a result there, and ends. The other has run `mkdir -p out`, and ends later.
# In the control that one's has mode 700 too.
# Promise (writable.md): "No copy is open to a user whom its original keeps out".
# Cause: applier.apply gives a directory that another job has made the mode of this job's new one, and that job's files stay below it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
background job "$GATE; umask 022; mkdir -p $(! control || echo -m 700) p/out; echo log >p/out/log" --pin trial
other=$!
at_gate
must job 'umask 022; mkdir -m 700 p/out; echo secret >p/out/result' --pin trial
! as $BOB grep -sq secret "$KEPT/p/out/result" || broken "bob reads it at once"
open_gate
must wait $other
! as $BOB grep -sq secret "$KEPT/p/out/result" || bug "the result was in a directory of mode 700, which is kept as $(stat -c %a "$KEPT/p/out"), and bob reads it"
held "the result is closed to bob"
