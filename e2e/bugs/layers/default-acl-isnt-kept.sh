#!/bin/bash
# A job gives its new directory a default ACL that keeps bob from all new files. The next job with that DIR writes one there.
# In the control the first job writes it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
write='echo private >p/out/result'
must job "mkdir p/out; setfacl -d -m u:$BOB:- p/out; $(control && echo "$write")"
control || must job "$write"
! as $BOB cat "$KEPT/p/out/result" 2>/dev/null || bug "bob reads the second job's file; the default ACL that jobs find is '$(job 'getfacl -cdn p/out' | xargs)'"
held "bob can't read the new file"
