#!/bin/bash
# Another's directory, which a job's user may write but not list, has her own of mode 0, with another such directory in it. The job removes
# them all, and every later job is refused DIR. In the control her own directory is open from the start.
# Promise (LAYER3): the next job starts with the changes, and without what was removed.
# Cause: repeatRemoval in layer/load.go begins with the deepest names, before anything has opened her directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p" "$DATA/p/inbox/own"
install -d -o $BOB -m 1733 "$DATA/p/inbox" "$DATA/p/inbox/own/in"
install -o $ADA /dev/null "$DATA/p/inbox/own/in/report"
control || chmod 0 "$DATA/p/inbox/own"
site
must job 'cd p; chmod 700 inbox/own; rm inbox/own/in/report; rmdir -p inbox/own/in; echo 42 >result' --pin trial
said=$(job 'cat p/result' --pin trial 2>&1) || bug "the next job is refused: $said"
held "the next job read $said"
