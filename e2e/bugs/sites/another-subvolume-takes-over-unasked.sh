#!/bin/bash
# A source is set up afresh for another subvolume, with a new source.dir and no holds, but the same `snapshots` directory. That still has
# the old source's marks, so the site's tree is replaced without a `takeover`. Breaks SRC7. In the control the directory is deleted too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
btrfs_source 300M
must btrfs -q subvolume create "$FS/other"
echo data >"$DATA/version"
echo other >"$FS/other/version"
small_up --source "btrfs:$DATA"
must newest version >/dev/null

lab wipe source
must btrfs -q subvolume delete "$FS"/.farsnap-data/farsnap-v1-*
if control; then must rm -r "$FS/.farsnap-data"; fi
sed -i -e '/^snapshots = /d' -e "s|^subvolume = .*|subvolume = '$FS/other'\nsnapshots = '$FS/.farsnap-data'|" "$LAB/source.toml"
must lab start source
try_snap 20
seen=$(newest version)
[ "$seen" != other ] || bug "new jobs see the other subvolume, and nobody ran takeover; snapshot --wait gave: $SAID"
must within 30 eval '[[ $(problems) == *"has stopped"* ]]'
held "the source was refused"
