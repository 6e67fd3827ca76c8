#!/bin/bash
# The subvolume lies in a directory of mode 750, which is all that keeps other users out of it at the source. In a view every user
# reads its files. Neither `doctor`, `status` nor the manual warns of that. Breaks SEC5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
btrfs_source
mkdir "$FS/lab" && DATA=$FS/lab/data && must btrfs -q subvolume create "$DATA"
echo secret >"$DATA/notes" && chmod 644 "$DATA/notes" && chmod 755 "$DATA"
if control; then closed=$DATA; else closed=$FS/lab; fi
chgrp 4320 "$closed" && chmod 750 "$closed"
reads() { timeout 20 setpriv --reuid "$1" --regid "$1" --clear-groups cat "$2/notes" >/dev/null 2>&1; }
must reads 4320 "$DATA"
! reads 4321 "$DATA" || broken "the stranger reads it at the source"

describe "$DATA" && node n1 11 "$BOTH" && worker w1
init && copy source
warned=$(at source doctor --json 2>/dev/null | jq -r '.findings[] | select(.level != "ok") | .what')
[[ $warned != *"$FS/lab"* ]] || held "doctor says: $warned"
deploy source n1 w1
must at w1 wait >/dev/null
must mount_at job w1
must reads 4320 "$W/job"
! reads 4321 "$W/job" || bug "a stranger reads a file that they can't reach at the source, and doctor has no warning of that"
held "the stranger is refused, as at the source"
