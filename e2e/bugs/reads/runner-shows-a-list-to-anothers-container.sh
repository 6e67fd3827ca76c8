#!/bin/bash
# No user can see a reading list's names (BURST4). Alice's job loads a common program, and then reads 200 records of her choice, of 5,000.
# She later loads only that program in a `mount` in her closed home, which a container of Bob's has as a volume. Her runner mustn't tell his inotify those
# records' names. In the control the volume is also bound in the agent's mount namespace.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/runners.bash"
alice_makes_a_list always
must install -d -m 700 -o $ALICE "$W/home"
alice_mounts "$W/home/at"
! control || must mount --bind "$W/home/at" "$W/at"
watch() {
	FARSNAP_ROOT=$W/at timeout -k 5 120 unshare -m sh -c 'mount --bind "$0" "$FARSNAP_ROOT" && exec "$@"' "$W/home/at" \
		setpriv --reuid $BOB --regid $BOB --clear-groups /usr/bin/python3 "$W/job.py" watch wait
}
alice_loads_in "$W/home/at" watch
judge_what_bob_was_told
