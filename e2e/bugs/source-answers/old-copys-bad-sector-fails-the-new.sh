#!/bin/bash
# Directory driver on plain copies. A sector of an older, pinned copy goes bad. A job on the newer copy, which is sound, gets EIO
# for that file, since the source reads an unchanged file only from the oldest hold that has it. Breaks READ2, READ7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
FS=$W/fs
must truncate -s 100M "$FS.img"
must mkfs.ext4 -q -b 4096 "$FS.img"
faulty_disk "$FS"
copies_source "$FS/copies"
head -c 1M /dev/urandom >"$DATA/big"
publish 1
small_up --source "directory:$COPIES/*"
control || must on worker-0 pin old >/dev/null
publish 2
must try_snap

block=$(filefrag -e "$COPIES/1/big" | awk '$1 == "0:" { print $4 + 0 }')
echo $((block * 4096)) >"$FS.img.bad"
must dd if="$COPIES/1/big" iflag=nocache count=0 status=none
! cat "$COPIES/1/big" >/dev/null 2>&1 || broken "the sector reads"
must cmp "$COPIES/2/big" "$DATA/big"
must view job 0
got=$(timeout -k 2 60 cmp "$W/job/big" "$DATA/big" 2>&1) || bug "its own copy is sound, and the job got '${got//$W\//}'; status: $(problems)"
held "the job read its file"
