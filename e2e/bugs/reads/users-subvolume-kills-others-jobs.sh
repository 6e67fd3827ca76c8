#!/bin/bash
# No user stops another (CHECK9). One user makes an empty subvolume in a directory of their own, below a shared one. Another's job walks
# the shared one, ignores errors, and needs nothing of theirs. It is killed. In the control the first user makes a plain directory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA"/project/{ada,bob}
echo 42 >"$DATA/project/ada/input.csv"
chown -R 1001 "$DATA/project/ada" && chown 1002 "$DATA/project/bob"
make=(btrfs -q subvolume create)
! control || make=(mkdir)
must setpriv --reuid 1002 --regid 1002 --clear-groups "${make[@]}" "$DATA/project/bob/new"
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
got=$(user 1001 run --at "$W/at" -- sh -c 'input=$(find "$0" -user 1001 -name "*.csv" 2>/dev/null); sleep 8; cat "$input"' "$W/at/project" 2>"$W/said")
status=$?
[ "$status $got" = "0 42" ] || bug "uid 1002 made an empty subvolume, and uid 1001's job ended with $status and '$got': $(last_said)"
held "the other user's job ran"
