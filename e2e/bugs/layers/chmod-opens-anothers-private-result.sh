#!/bin/bash
# One job runs `chmod u+x` on a public file of the snapshot. Meanwhile another replaces that file with a private one, and ends first.
# The control leaves the chmod out.
# Promise (writable.md): "No copy is open to a user whom its original keeps out".
# Cause: apply in layer/receive.go gives the other layer's contents this layer's whole mode, and not just the bits that it changed.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p"
echo 'TOKEN=' >"$DATA/p/env.sh"
chown -R $ADA:$ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
background job "$(control || echo 'chmod u+x p/env.sh;') $GATE" --pin trial
first=$!
at_gate
must job 'umask 077; rm p/env.sh; echo TOKEN=secret >p/env.sh' --pin trial
! as $BOB cat "$KEPT/p/env.sh" 2>/dev/null || broken "the copy was never private"
open_gate
must wait $first
! as $BOB grep -s secret "$KEPT/p/env.sh" || bug "bob reads a file that was written with mode 600; its copy has $(stat -c %a "$KEPT/p/env.sh")"
held "bob can't read the private contents"
