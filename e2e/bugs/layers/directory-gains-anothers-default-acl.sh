#!/bin/bash
# One job makes a directory that keeps bob out. Meanwhile another gives its parent a default ACL for bob, which is only for what is made
# later. A third adds a file to the directory. In the control the first two don't overlap.
# Promise (writable.md): files keep their ACLs, and "No copy is open to a user whom its original keeps out".
# Cause: at the copy in, setAttributes in layer/attributes.go leaves an inherited ACL unless the manifest lists the directory as stripped,
# and neither job had cause to list it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
background job "mkdir -m 750 p/private; echo secret >p/private/result; $GATE" --pin trial
first=$!
at_gate
! control || { open_gate && must wait $first; }
must job "setfacl -dm u:$BOB:rx p" --pin trial
control || { open_gate && must wait $first; }
must job 'touch p/private/log' --pin trial
! as $BOB grep -s secret "$KEPT/p/private/result" || bug "no job opened the directory, and bob reads in it: $(getfacl -cnp "$KEPT/p/private" | xargs)"
held "the directory stays closed"
