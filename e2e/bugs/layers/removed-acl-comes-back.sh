#!/bin/bash
# A job takes the ACL off one of the snapshot's directories, to shut bob out. The next job with that DIR writes a file there.
# In the control the first job writes it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA -m 750 "$DATA/p"
must setfacl -m "u:$BOB:rx" "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
write='echo private >p/result'
must job "setfacl -b p; $(control && echo "$write")"
! as $BOB ls "$KEPT/p" 2>/dev/null || broken "bob can enter the first job's copy"
control || must job "$write"
! as $BOB cat "$KEPT/p/result" 2>/dev/null || bug "bob reads the second job's file, since its directory has again: $(getfacl -cnp "$KEPT/p" | xargs)"
held "bob stays shut out"
