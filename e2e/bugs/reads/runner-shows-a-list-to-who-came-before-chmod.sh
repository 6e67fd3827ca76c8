#!/bin/bash
# No user can see a reading list's names (BURST4). Alice's job loads a common program, and then reads 200 records of her choice, of 5,000. She has a `mount` in
# her home, and closes that with chmod before she loads only the program there. Bob's inotify has watched since before, and her runner tells it those records' names.
# In the control her home stays open.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/runners.bash"
alice_makes_a_list always
must install -d -m 755 -o $ALICE "$W/home"
alice_mounts "$W/home/at"
watch() { FARSNAP_ROOT=$W/home/at as $BOB 1 /usr/bin/python3 "$W/job.py" watch wait; }
background watch >"$W/bob"
watcher=$!
must within 30 test -e "$W/shared/watching"
control || must chmod 700 "$W/home"
FARSNAP_ROOT=$W/home/at must as $ALICE 1 /usr/bin/python3 "$W/job.py" load
rm "$W/shared/watching"
must wait $watcher
judge_what_bob_was_told
