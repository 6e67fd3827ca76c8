#!/bin/bash
# No client sees an older snapshot after a newer one, and the order comes from the names (B2, DIR2). The head is an image named by the Unix time of noon. One that is named
# for 08:00 of that day is rebuilt from an archive. Its ctimes are newer, so it is adopted. In the control both names are dates.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
earlier=2026-03-02_0800+0000 later=$(date -u -d '2026-03-02 12:00' +%s)
! control || later=2026-03-02_1200+0000
show() {
	echo "$1" >"$DATA/version"
	must mkfs.ext4 -q -d "$DATA" "$W/$1.img" 8M >/dev/null
	mkdir "$COPIES/$1" && must mount -o loop,ro "$W/$1.img" "$COPIES/$1"
}
show "$later"
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
[ "$(seen 0)" = "$later" ] || broken "the first job: $(last_said)"

sleep 2
show $earlier
snap >/dev/null 2>&1 # It may refuse.
got=$(seen 0)
[ "$got" = "$later" ] || bug "a job saw noon's image, and the next saw '$got'. status has $(problems)"
held "jobs stay on the later image"
