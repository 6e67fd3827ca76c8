#!/bin/bash
# After the manual's rsync, "the next snapshot has the results". Here a job closes one of its user's files with chmod 600, and then writes
# private data to it. The kept copy is closed. rsync sends the data, and leaves the source's file open to all. In the control the file is new.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
control || { echo "name,result" >"$DATA/subjects.csv" && chmod 644 "$DATA/subjects.csv"; }
chown -R $ADA:$ADA "$DATA"
site
must job "--writable=$HOME_DIR/trial" --writable-size 64MiB -- sh -c "cd '$W/at' && touch subjects.csv && chmod 600 subjects.csv && echo private >>subjects.csv"
[ "$(stat -c %a "$HOME_DIR/trial/subjects.csv")" = 600 ] || broken "the kept copy isn't closed"
send_home || held "rsync failed, and said so"
must snap >/dev/null
must job -- grep -q private "$W/at/subjects.csv"
mode=$(job -- stat -c %a "$W/at/subjects.csv")
[ "$mode" = 600 ] || bug "the job left the file with mode 600; the next snapshot has its new contents with mode $mode"
held "the file is closed in the next snapshot"
