#!/bin/bash
# Directory driver on plain copies, made as drivers.md says while the source is down, on a file system whose times are coarse.
# An old copy is then pruned. The source takes the whole copy for half made, and never adopts it. Breaks DIR4, TREE14.
# ext4 with small inodes keeps whole seconds, as Lustre does.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
mkdir "$W/fs"
must truncate -s 50M "$W/fs.img"
must mkfs.ext4 -q -I 128 "$W/fs.img" >/dev/null 2>&1
must mount -o loop "$W/fs.img" "$W/fs"
copies_source "$W/fs/copies"
echo 0 >"$DATA/version"
sleep 1.1
publish 0
small_up --source "directory:$COPIES/*"
for n in $(seq 4); do
	lab kill source
	echo "$n" >"$DATA/version"
	sleep 1.1
	cp -a "$DATA" "$COPIES/.new" && finish "$COPIES/.new" "$COPIES/$n"
	sleep 1.1
	control || rm -rf "${COPIES:?}/$((n - 2))"
	must lab start source
	try_snap
	[ "$(newest version)" = "$n" ] || bug "copy $n was not adopted; status: $(problems)"
done
held "all the copies were adopted"
