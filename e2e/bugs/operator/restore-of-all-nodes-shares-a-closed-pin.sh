#!/bin/bash
# A shared pin is closed with `pin --share=false`. Three nodes with both roles are then restored from a backup, with the link up. The pin
# is shared again, and another user joins it and reads what a later chmod had closed. The control only restarts them. Breaks PIN7, SEC9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
echo secret >"$DATA/file" && chmod 644 "$DATA/file"
describe "$DATA" && node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$BOTH" && worker w1
init && deploy source n1 n2 n3 w1
must at w1 wait >/dev/null
other() {
	FARSNAP_CONFIG=$W/etc/w1/farsnap.toml timeout -k 5 30 setpriv --reuid 65534 --regid 65534 --clear-groups \
		"$FARSNAP" run --at "$W/at" "$@" -- cat "$W/at/file" 2>&1 | plainly cat | tail -n 1
}
cd / || broken cd
must at w1 pin --share set >/dev/null
[ "$(other --pin @root/set)" = secret ] || broken "the other user couldn't join the shared pin: $(other --pin @root/set)"
stop n1 n2 n3 && must tar -C "$W/var" -cf "$W/backup.tar" n1 n2 n3 && start n1 n2 n3

chmod 600 "$DATA/file"
must at w1 pin --share=false set >/dev/null 2>&1
must snapshot
[ "$(other --pin @root/set)" != secret ] && [ "$(other)" != secret ] || broken "the file wasn't closed to begin with"

stop n1 n2 n3
control || { rm -r "$W"/var/n? && must tar -C "$W/var" -xf "$W/backup.tar"; }
start n1 n2 n3
must at w1 run --at "$W/at" -- true 2>/dev/null
got=$(other --pin @root/set)
[ "$got" != secret ] || bug "the pin was closed, but uid 65534 joined it and read the file"
held "the other user was refused: $got"
