#!/bin/bash
# After a loss of both catalogs, jobs start once the daemons are up (CHECK11, SRC4). A `directory` source has lost source.dir and its second place, and
# the catalog node its disk. The source offers its newest copy, and reboots before the stores are up. No job then starts. In the control it only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/f" && copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
fill "$DATA/f" && copy 2
must snap >/dev/null

each kill worker-0 store-0 store-1
each wipe source catalog-0
must rm -r "$COPIES"/.farsnap-copy-*
disk "$LAB/data/source" 1G && rmdir "$LAB/data/source/lost+found"
each start source catalog-0
must within 60 is source 'any(.[]; .reasons | index("offer") or index("head"))' holds
each kill source
if control; then
	each start source
else # A reboot gives source.dir a new mount, and the kernel a new id.
	must umount "$LAB/data/source" && must mount -o loop "$LAB/data/source.img" "$LAB/data/source"
	cat /proc/sys/kernel/random/uuid >"$W/boot_id"
	must unshare -m --propagation slave sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' "$W/boot_id" "$FARSNAP" lab start "$LAB" source
fi
each start store-0 store-1 worker-0
starts() { LIMIT=$1 job 0 -- cmp "$W/at/f" "$DATA/f" 2>/dev/null; }
starts 60 && held "a job started"
LIMIT=35 on source snapshot >/dev/null 2>&1
starts 20 && held "a job started after \`snapshot\`"
told=$(problems catalog-0)
copy 3 && must on source snapshot >/dev/null
must starts 40
bug "no job started until the site made another copy, though the source had the newest. status had: $told"
