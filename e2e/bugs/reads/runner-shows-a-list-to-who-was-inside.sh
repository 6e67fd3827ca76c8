#!/bin/bash
# No user can see a reading list's names (BURST4). Alice's job loads a common program, and then reads 200 records of her choice, of 5,000. Bob has a shell in a directory
# of her home. She closes her home with chmod, makes a `mount` in that directory, and loads only the program there. Her runner tells Bob's inotify those records' names.
# In the control her home stays open.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/runners.bash"
alice_makes_a_list always
must install -d -m 755 -o $ALICE "$W/home" "$W/home/project"
watch() {
	FARSNAP_ROOT='at' as $BOB 1 sh -c "cd '$W/home/project' && touch '$W/shared/inside' && until [ -e at/records ]; do sleep 0.1; done && exec /usr/bin/python3 '$W/job.py' watch wait"
}
background watch >"$W/bob"
watcher=$!
must within 30 test -e "$W/shared/inside"
control || must chmod 700 "$W/home"
alice_mounts "$W/home/project/at"
must within 30 test -e "$W/shared/watching"
FARSNAP_ROOT=$W/home/project/at must as $ALICE 1 /usr/bin/python3 "$W/job.py" load
rm "$W/shared/watching"
must wait $watcher
judge_what_bob_was_told
