#!/bin/bash
# A pin near the end of `kept_for` "first gets one copy of all that it would lose" (docs/internals/storage.md, DIR5, PIN1). Only one copy of this one fits, and the source's disk
# can't read one file. The try for each head labels all blocks again, and those labels stay, until a file that changes has no room. In the control the disk is sound.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
. "$(dirname "$0")/once.bash"
ago() { date -u -d "-$1 hours" +%F_%H-%M; }
keep_for() { reconfigure source -e "s/^kept_for.*/kept_for = '$1h'/" -e "s/^interval.*/interval = '2s'/"; }
# head_of HOURS: publishes a head of that age. As if time had passed, the one before has then had half of `kept_for`.
head_of() { next "$(ago "$1")" && keep_for $((2 * $1 + 10)); }
damage() {
	must sync -f "$W/fs"
	must python3 - "$W/fs.img" "$1" <<-'END'
		import mmap, os, sys
		with open(sys.argv[1], "r+b") as f, mmap.mmap(f.fileno(), 0) as disk, open(sys.argv[2], "rb") as file:
		    start, at = file.read(64), -1
		    while (at := disk.find(start, at + 1)) >= 0:
		        disk[at + 100] ^= 1
		    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
	END
	! cat "$1" >/dev/null 2>&1 || broken "the disk gives no error"
}
disk "$W/fs" 400M btrfs
copies_source
mkdir "$DATA/many" && python3 -c 'import sys
for i in range(10000): open(f"{sys.argv[1]}/{i}", "w").write(str(i))' "$DATA/many"
for i in $(seq 16); do fill "$DATA/many/large$i" 256K; done
fill "$DATA/a" 8K && fill "$DATA/b" 2500K && cp "$DATA/b" "$W/expected"
first=$(ago 100)
copy "$first"
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 20MiB 2>/dev/null
must view job 0 --pin job
rm -r "${DATA:?}"/{a,many}
control || damage "$COPIES/$first/a"
head_of 80
must within 90 eval 'problems catalog-0 | grep -q "filled its share"'
n=2
for hours in 70 60 50 40; do
	head_of $hours
	must within 90 released $((n++))
done
fill "$DATA/b" && head_of 30
within 30 released $n
sleep 2
left=$(kept)
find "${COPIES:?}" -mindepth 1 -maxdepth 1 -name '2*' | sort | head -n -1 | xargs rm -r
on catalog-0 evict --pin job /b >/dev/null 2>&1 # It spares evacuated data, as full stores do.
reads "$W/job/b" "$W/expected" || bug "one copy of all takes under 10 MiB of the user's 12. The stores keep $left, and the job got: $WHY"
held "the pin reads, and the stores keep $left MiB"
