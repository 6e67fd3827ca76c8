#!/bin/bash
# No user can see a reading list's names (BURST4). Alice's job loads a common program, and then reads 200 records of her choice, of 5,000.
# She later loads only that program in a `mount` that Bob may enter. He watches it with inotify, and her runner tells him those records' names.
# The control has agent.runners = "never". Otherwise it is "always", so that a busy machine acts as one with spare cores.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/runners.bash"
alice_makes_a_list "$(control && echo never || echo always)"
alice_mounts "$W/shared/at"
watch() { FARSNAP_ROOT=$W/shared/at as $BOB 1 /usr/bin/python3 "$W/job.py" watch wait; }
alice_loads_in "$W/shared/at" watch
judge_what_bob_was_told
