#!/bin/bash
# DIR lies on a file system without POSIX ACLs, as on NFSv4. The snapshot's directory has a default ACL that keeps others out of new files.
# One job adds a file there. The next finds the directory without that ACL, which no job removed, so everybody can read its result.
# In the control DIR's file system has ACLs.
# Promise (docs/internals/promises.md): "No copy is open to a user whom its original keeps out: where a group or ACL can't be kept, the mode is narrower".
# Cause: since 6e9529a7 judgeDir in layer/changes.go marks a directory that has a default ACL as stripped. setAttributes ignores that
# the copy out couldn't store it, and the copy in then removes the snapshot's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
must setfacl -dm u::rwx,g::rx,o::- "$DATA/p"
site
disk "$W/home" 300M btrfs "$(control || echo noacl)"
KEPT=$W/home/kept
install -d -o $ADA -g $ADA "$KEPT"
must job 'umask 022; echo secret >p/first' --pin trial
acl=$(job 'umask 022; echo secret >p/second; getfacl -cd p | xargs' --pin trial) || broken "the second job failed"
! as $BOB grep -sq secret "$KEPT/p/first" || broken "bob reads the first job's file"
! as $BOB grep -sq secret "$KEPT/p/second" || bug "the second job saw the default ACL \"$acl\", and bob reads its file, of mode $(stat -c %a "$KEPT/p/second")"
held "both results are closed to bob"
