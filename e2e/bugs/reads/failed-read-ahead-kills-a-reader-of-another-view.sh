#!/bin/bash
# Failed read-ahead is no failed read (READ7, CHECK2). A program has two views. It advises one page of a lost shard in the first, and then waits for a page of
# another, sound shard of the same size in the second. The agent takes the advice for what it waits for, and sends SIGBUS. In the control the sizes differ.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 4M /dev/urandom >"$DATA/lost"
head -c "$(control && echo 5M || echo 4M)" /dev/urandom >"$DATA/sound"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must view old 0 --pin old --read-timeout 3s
must view new 0 --pin new
must stat "$W/old/lost" "$W/new/sound" >/dev/null
must lab link cut >/dev/null
cat >"$W/reader.py" <<'END'
import mmap, os, sys
lost, sound = (os.open(f"{sys.argv[1]}/{name}", os.O_RDONLY) for name in ("old/lost", "new/sound"))
pages = mmap.mmap(sound, 0, prot=mmap.PROT_READ)
pages.madvise(mmap.MADV_RANDOM)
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
