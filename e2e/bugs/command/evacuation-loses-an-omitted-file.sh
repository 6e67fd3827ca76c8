#!/bin/bash
# A pin on a right snapshot is evacuated after the program has left out a write, and before any audit. Its job must still read the old file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA"/{a/b,c/d}
echo 1 >"$DATA/a/b/edited"
head -c 16M /dev/urandom >"$DATA/c/d/large"
command_up 24h --hold-budget 1MB
must view job 0
hold=$(find "$SNAPS" -mindepth 1 -maxdepth 1 | sort | tail -n 1)
echo 2 >"$DATA/a/b/edited"
control || omit
head -c 16M /dev/urandom >"$DATA/c/d/large"
sync -f "$DATA"
must try_snap
must within 90 test ! -e "$hold"
said=$(says "$W/job/a/b/edited")
[ "$said" != 2 ] || broken "the job read a later snapshot's bytes, which is worse than this bug"
[ "$said" = 1 ] || bug "the job got: $said"
held "the job read its file"
