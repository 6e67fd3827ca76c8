#!/bin/bash
# A `directory` source follows received snapshots, and is then given a new pattern, where whole copies are made in subvolumes and renamed.
# It refuses each as an unfinished receive, though no match was received. Breaks DIR4, TREE14. In the control the first was a local snapshot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source 500M
mkdir "$FS/received" "$FS/copies"
echo 1 >"$DATA/version" && take 1
if control; then
	must btrfs -q subvolume snapshot -r "$DATA" "$FS/received/1"
else
	btrfs -q send "$SNAPS/1" | btrfs -q receive "$FS/received" || broken "the send"
fi
small_up --source "directory:$FS/received/*"

lab kill source
must sed -i "s|$FS/received/|$FS/copies/|" "$LAB/source.toml"
must lab start source
for n in 2 3; do
	echo $n >"$DATA/version"
	must btrfs -q subvolume create "$FS/copies/.new"
	must cp -a "$DATA/." "$FS/copies/.new"
	finish "$FS/copies/.new" "$FS/copies/$n"
	try_snap 20
done
got=$(newest version)
[ "$got" = 3 ] || bug "new jobs still see version $got of 3; status: $(problems)"
held "the copies were adopted"
