#!/bin/bash
# A site's only node loses its disk, and with it an evacuated pin's files. Their reads should give EIO, but wait for a pin lifetime.
# `status` says to start or retire the stores that are down, and there are none. The operator must be able to say so.
# The control loses only the store's directory. Breaks OPS1, CAT18.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA/d" 20 300000
SOURCE_KEYS='hold_budget = "1 MB"'
describe "$DATA" 'accept_one_copy = true' && node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1 --pin train
files "$DATA/d" 20 300000 && must snapshot
evacuated() { [ "$(at source holds --json | jq -c '[.[].number]')" = '[2]' ]; }
must within 60 evacuated
sleep 3

SIGNAL=KILL stop n1
if control; then rm -r "$W/var/n1/store"; else rm -r "$W/var/n1"; fi
start n1
must at w1 wait >/dev/null 2>&1
fails() { timeout -s KILL "$1" cat "$W/job/d/f1" 2>&1 >/dev/null | grep -q 'Input/output'; }
fails 40 && held "the read gives EIO"
problems n1 | grep -q 'dismiss --stores' || bug "the read waits, and status names no way out: $(problems n1)"
said=$(at n1 dismiss --stores 2>&1)
fails 30 && held "the read gives EIO after dismiss --stores"
bug "the read still waits. dismiss said: $said. status has: $(problems n1 | grep "can't tell")"
