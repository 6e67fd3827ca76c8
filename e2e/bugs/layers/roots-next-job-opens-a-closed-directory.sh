#!/bin/bash
# Root's job closes one of a user's directories, and writes a result there. The next job finds the directory open again, and by adding
# a file opens DIR's copy too. In the control the directory is root's own.
# Promise (LAYER3, LAYER8, docs/internals/promises.md): the next job starts with the changes, and "No copy is open to a user whom its original keeps out".
# Cause: at the copy in, setAttributes in layer/attributes.go leaves others' directories as they are, though root may change them.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o "$(control && echo 0 || echo $ADA)" "$DATA/p"
site
mkdir -m 755 "$KEPT"
roots() { as 0 farsnap run --at "$AT" --pin trial --writable="$KEPT" --writable-size 64MiB -- sh -ec "cd \$AT; $1"; }
must roots 'chmod 700 p; echo secret >p/result'
! as $BOB grep -sq secret "$KEPT/p/result" || broken "the first copy is open"
mode=$(roots 'touch p/log; stat -c %a p') || broken "the second job failed"
! as $BOB grep -sq secret "$KEPT/p/result" || bug "no job opened the directory; the second saw mode $mode, and bob now reads the result in DIR"
held "the directory stays closed"
