#!/bin/bash
# Users learn only what the source allows (SEC3). A user has two public files, and a copy of one of them in a closed directory, which her job reads.
# Another user times the public files, and so learns which she has copied. In the control her private file is a copy of neither.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
mkdir -p "$DATA/offers" "$DATA/private"
fill "$DATA/offers/a" 4M && fill "$DATA/offers/b" 4M && fill "$DATA/private/chosen" 4M
control || cp --reflink=never "$DATA/offers/b" "$DATA/private/chosen"
chown -R 1001 "$DATA/offers" "$DATA/private" && chmod 700 "$DATA/private" && chmod 600 "$DATA/private/chosen"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms --rate 4Mbit/s
must user 1001 run --at "$W/at" -- cat "$W/at/private/chosen" >/dev/null 2>&1
! user 1002 run --at "$W/at" -- ls "$W/at/private" 2>/dev/null || broken "the directory isn't closed"
took() {
	local start=${EPOCHREALTIME/./}
	user 1002 run --at "$W/at" -- cat "$W/at/offers/$1" >/dev/null 2>&1 && echo $(((${EPOCHREALTIME/./} - start) / 1000))
}
b=$(took b) && a=$(took a) || broken "the public files don't read"
[ $((b * 3)) -gt "$a" ] || bug "uid 1002 read a in $a ms and b in $b ms, which tells what uid 1001's closed file holds"
held "a took $a ms, and b $b ms"
