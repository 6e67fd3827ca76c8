#!/bin/bash
# An operator has given ada a setgid directory of a group that she isn't in, so her files there are closed to her own group. One job adds a file.
# In the next, the directory has her own group, which can then read that job's result. In the control the first job writes nothing.
# Promise (docs/internals/promises.md): "No copy is open to a user whom its original keeps out".
# Cause: the copy out can't keep the group, and at the copy in setAttributes in layer/attributes.go gives the snapshot's directory the copy's.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g 50 -m 2755 "$DATA/p"
site
must ada mkdir -m 755 "$KEPT"
must job "umask 027; $(control || echo 'echo secret >p/first')" --pin trial
group=$(job 'umask 027; echo secret >p/second; stat -c %g p' --pin trial) || broken "the second job failed"
! setpriv --reuid $BOB --regid $ADA --clear-groups grep -sq secret "$KEPT/p/second" ||
	bug "the second job saw the directory in group $group in place of 50, and a member of that reads its result"
held "the result is closed to ada's group"
