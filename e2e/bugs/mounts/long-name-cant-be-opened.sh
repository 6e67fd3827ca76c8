#!/bin/bash
# A source's file has a name of over 255 bytes, as ZFS's longname, SMB and squashfs allow. It is replicated and listed, but opening
# it by its path fails, unless a listing has just left it in the kernel's cache. Breaks READ2, B1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
length=256
! control || length=255
name=$(printf "%0${length}d" 0 | tr 0 n)
must mkdir -p "$W/tree/d" "$W/snapshots/1"
echo short >"$W/tree/d/a"
must mksquashfs "$W/tree" "$W/1.img" -quiet -no-progress -p "d/$name f 644 0 0 echo long"
must mount -o loop,ro "$W/1.img" "$W/snapshots/1"
[ "$(cat "$W/snapshots/1/d/$name")" = long ] || broken "the source can't read it"
up --source "directory:$W/snapshots/*" --catalogs 1 --stores 1 --workers 1 --rtt 1ms

must view first 0
direct=$(timeout 30 cat "$W/first/d/$name" 2>&1)
must view second 0
listed=$(ls "$W/second/d" | grep -c "^$name$")
after=$(timeout 30 cat "$W/second/d/$name" 2>&1)
[ "$direct" = long ] || [ -n "$(problems)" ] ||
	bug "cat of a name of $length bytes gives \"${direct##*: }\", and status has no problem. Listed: $listed. After the listing, cat gives \"${after##*: }\""
held "the file reads, or status names it"
