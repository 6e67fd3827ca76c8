#!/bin/bash
# A directory above the source is closed while the tree has a secret, and .farsnap-ways.json can't be written. The secret is removed, and the
# directory opened. Then source.dir and all catalog nodes are lost, and the old pin is listed again with today's directories, so a stranger
# reads the secret. Breaks SEC5 and PIN8. In the control the file can be written.
. "$(dirname "$0")/../lib.sh"
btrfs_source
chmod 755 "$DATA" && chgrp 4320 "$FS" && chmod 750 "$FS"
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --rtt 2ms
# reads UID WORKER
reads() {
	FARSNAP_CONFIG=$LAB/worker-$2.toml timeout -k 5 60 setpriv --reuid "$1" --regid "$1" --clear-groups \
		"$FARSNAP" run --pin @root/old --at "$W/at" -- cat "$W/at/notes" >/dev/null 2>&1
}
ways=$(find "$FS" -name .farsnap-ways.json)
must test -f "$ways"
control || must chattr +i "$ways"
echo secret >"$DATA/notes" && chmod 644 "$DATA/notes"
must snap >/dev/null
must on worker-0 pin old --share >/dev/null
rm "$DATA/notes" && chmod 755 "$FS"
must snap >/dev/null
must reads 4320 0
! reads 4321 0 || broken "the stranger reads it before the loss"

must lab wipe source
must lab wipe catalog-0
must chattr -i "$ways"
must lab start source
must lab start catalog-0
must within 60 reads 4320 1
! reads 4321 1 || bug "a stranger, whom the pinned snapshot refused before the loss, now reads a file that was never open to them"
held "the stranger is still refused"
