#!/bin/bash
# No client sees an older snapshot after a newer one (B2, SRC2). A site names its read-only images by the date and the number of the job that
# made them. Job 105's is the head, and job 23's is then mounted again. "23" is read as an hour, so it is adopted. The control's names have times.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
earlier=2026-03-02_23 later=2026-03-02_105
! control || earlier=2026-03-02_0023 later=2026-03-02_0105
for name in $earlier $later; do
	echo "$name" >"$DATA/version"
	must mkfs.ext4 -q -d "$DATA" "$W/$name.img" 8M >/dev/null
	sleep 2
done
show() { mkdir "$COPIES/$1" && must mount -o loop,ro "$W/$1.img" "$COPIES/$1"; }
show $later
timeout 60 "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms >/dev/null 2>"$W/said" ||
	{ ! control || broken "$(last_said)"; held "such a name is refused: $(last_said)"; }
[ "$(seen 0)" = $later ] || broken "the first job: $(last_said)"

show $earlier
snap >/dev/null 2>&1 # It may refuse.
got=$(seen 0)
[ "$got" = $later ] || bug "a job saw $later, and the next saw '$got'. status has $(problems)"
held "jobs stay on the later image"
