#!/bin/bash
# A job on --subtree p shuts bob out with an ACL on the view's top, and with a default ACL. The next job writes a file.
# The control sets them one directory down.
# Promise (writable.md): ACLs are kept, and the next job starts with them.
# Cause: for the top, apply in layer/receive.go keeps only TopMode.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/out"
site
dir=$(control && echo out || echo .)
before=$(job "setfacl -m u:$BOB:-,d:u:$BOB:- $dir; getfacl -cn $dir" --pin trial --subtree p | xargs)
after=$(job "getfacl -cn $dir" --pin trial --subtree p | xargs)
must test -n "$before" -a -n "$after"
[ "$after" = "$before" ] || bug "the next job finds $after, and not $before"
held "the ACLs were kept"
