#!/bin/bash
# A nested mount gives EIO, never an empty directory (LIMIT4, B1). The source has seen a new mount. The site copies the tree into its hidden folder, and the mount
# then moves to another directory of the same name, before the source's next look. Jobs see the first as empty. In the control the second has another name.
#   RACE=1   the source isn't paused, so a look may come in between
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
DATA=$W/data COPIES=$W/data/.snapshots
disk "$DATA" 32M
must mount --make-private "$DATA"
mkdir -p "$COPIES" "$DATA"/{incoming/disk,done/disk,done/other}
take() {
	echo "$1" >"$DATA/version"
	must mkdir "$COPIES/.new" && must cp -ax "$DATA"/{version,incoming,done} "$COPIES/.new"
}
take 1 && finish "$COPIES/.new" "$COPIES/1"
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
must mount -t tmpfs tmpfs "$DATA/incoming/disk"
echo line >"$DATA/incoming/disk/file"
must within 30 grep -qs '"stays"' "$LAB/data/source/mounts.json"

if control; then to=other; else to=disk; fi
[ -n "${RACE:-}" ] || { each pause source && sleep 0.1; } # It looks once a second.
take 2
must mount --move "$DATA/incoming/disk" "$DATA/done/$to"
[ -n "${RACE:-}" ] || each resume source
must within 30 grep -q '"missed": *"2' "$LAB/data/source/mounts.json"
finish "$COPIES/.new" "$COPIES/2"
must snap >/dev/null
[ "$(seen 0)" = 2 ] || broken "the second snapshot wasn't adopted"
got=$(job 0 -- find "$W/at/incoming" -type f 2>"$W/said") || held "the job failed: $(last_said)"
[ -n "$got" ] || bug "the mount had a file when the tree was copied. \`find\` saw none, and exited with 0"
held "the job saw the file"
