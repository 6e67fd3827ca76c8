#!/bin/bash
# A job removes its user's file from another's directory that it may write but not list, and then that directory. It succeeds, and every later
# job is refused DIR, with a remedy that can't be followed, since only the manifest has the path. In the control the directory may be listed.
# Promise (LAYER3): the next job starts with the changes, and without what was removed.
# Cause: the manifest has only the topmost removed path, and removeAll in layer/beneath.go must list what is below it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
install -d -o $BOB -m "$(control && echo 1777 || echo 1733)" "$DATA/p/inbox"
install -o $ADA /dev/null "$DATA/p/inbox/report"
site
must job 'rm p/inbox/report; rmdir p/inbox; echo 42 >p/result' --pin trial
said=$(job 'cat p/result' --pin trial 2>&1) || bug "the next job is refused: $said"
held "the next job read $said"
