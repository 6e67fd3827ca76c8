#!/bin/bash
# Failed read-ahead is no failed read (READ7, CHECK2). As failed-read-ahead-kills-a-reader-of-another-view.sh, but the second view is under a plain overlay, as
# in a container. In the control the sizes differ.
#   BY=memory   there is no overlay, but the program has shared memory of a shard's size
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 4M /dev/urandom >"$DATA/lost"
head -c "$(control && echo 5M || echo 4M)" /dev/urandom >"$DATA/sound"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must view old 0 --pin old --read-timeout 3s
must view new 0 --pin new
mkdir "$W/root" "$W/empty"
[ "${BY:-}" = memory ] || must mount -t overlay -o "lowerdir=$W/empty:$W/new" overlay "$W/root"
[ "${BY:-}" != memory ] || must mount --bind "$W/new" "$W/root"
must stat "$W/old/lost" "$W/root/sound" >/dev/null
must lab link cut >/dev/null
cat >"$W/reader.py" <<'END'
import mmap, os, sys
lost, sound = (os.open(f"{sys.argv[1]}/{name}", os.O_RDONLY) for name in ("old/lost", "root/sound"))
pages = mmap.mmap(sound, 0, prot=mmap.PROT_READ)
pages.madvise(mmap.MADV_RANDOM)
if os.environ.get("BY") == "memory":
    buffer = mmap.mmap(-1, len(pages))
os.posix_fadvise(lost, 0, 4096, os.POSIX_FADV_WILLNEED)
print(pages[0])
END
ulimit -c 0
background timeout 60 python3 "$W/reader.py" "$W" >/dev/null
reader=$!
within 12 gone $reader
must lab link heal >/dev/null
wait $reader || bug "a program that read only a sound file ended with $?. status says: $(on worker-0 status | grep -o 'a read of [^;]*')"
held "the reader waited out the outage"
