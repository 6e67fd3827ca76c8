#!/bin/bash
# source.dir comes from a backup, and the holds are gone. Replication now stops for a takeover, but `snapshot --wait` doesn't say so:
# it hangs, and the log advises `holds retire` for a site that is calling. Breaks SRC2, SRC6, TREE13. In the control the holds stay.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
small_up --source "btrfs:$DATA"
must on worker-0 pin job >/dev/null
lab kill source
must cp -a "$LAB/data/source" "$W/backup"
must lab start source
echo 2 >"$DATA/version"
must try_snap

lab kill source
rm -rf "$LAB/data/source"
must mv "$W/backup" "$LAB/data/source"
control || must find "$FS" -maxdepth 3 -name 'farsnap-v1-*' -prune -exec btrfs -q subvolume delete {} +
must lab start source
sleep 6
try_snap 45 && held "the source recovered by itself"
[[ $SAID == *takeover* ]] || bug "snapshot --wait gave: $SAID; status: $(problems)"
held "snapshot --wait asked for a takeover"
