#!/bin/bash
# A job can write where its user could at the source. Here one without DIR maps a hard-linked file for reading, as numpy
# does, and renames a new version over it. That changes no mapped byte. In the control the file has one name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir "$DATA/p"
echo old >"$DATA/p/array"
control || ln "$DATA/p/array" "$DATA/p/backup"
chown -R $ADA:$ADA "$DATA/p"
site
cat >"$OUT/update.py" <<-'END'
	import mmap, os
	os.chdir(os.environ["AT"] + "/p")
	old = mmap.mmap(os.open("array", os.O_RDONLY), 0, access=mmap.ACCESS_READ)
	with open("new", "wb") as new:
	    new.write(old[:].upper())
	os.replace("new", "array")
END
ada farsnap run --at "$AT" --writable --writable-size 64MiB -- python3 "$OUT/update.py" 2>"$W/said" || bug "the job failed: $(tail -n 1 "$W/said")"
held "the file was replaced"
