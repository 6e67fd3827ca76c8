#!/bin/bash
# A job runs chmod -R on a directory of the snapshot that has a named pipe. The next job finds no pipe, which no job removed, and
# so a writer to it makes a regular file. In the control the chmod leaves the pipe out.
# Promise (LAYER3): the next job starts "without what was removed", and with the rest of the snapshot.
# Cause: judge in layer/changes.go takes each entry that it doesn't copy for a removal, also a mere copy-up of the snapshot's own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p"
mkfifo "$DATA/p/queue"
chown -R $ADA:$ADA "$DATA/p"
site
must job "chmod $(control || echo -R) o-w p; test -p p/queue" --pin trial
got=$(job 'ls p' --pin trial) || broken "the second job failed"
[ "$got" = queue ] || bug "the next job lists \"$got\" in place of the snapshot's pipe"
held "the pipe is there"
