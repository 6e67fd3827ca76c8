#!/bin/bash
# Failed read-ahead is no failed read (READ7, CHECK2). On a busy worker, programs advise one page of a lost file, and touch only a mapping of a sound one.
# The agent takes the advice for what they wait for, and sends SIGBUS. In the control the advised file isn't lost.
#   BY=outage   the file is only cold, with the link cut and a read timeout
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
btrfs_source 300M
fill "$DATA/lost" 4M && fill "$DATA/sound" 8M
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
flags=() && [ "${BY:-}" != outage ] || flags=(--read-timeout 5s)
must view job 0 --pin job "${flags[@]}"
must cmp "$W/job/sound" "$DATA/sound"
fill "$DATA/lost" 4M && version 2
if control; then
	:
elif [ "${BY:-}" = outage ]; then
	must lab link cut >/dev/null
else
	must on source holds break 1 >/dev/null && must within 60 released 1
fi

cat >"$W/reader.py" <<'END'
import mmap, os, random, sys, time
lost, sound = (os.open(f"{sys.argv[1]}/{name}", os.O_RDONLY) for name in ("lost", "sound"))
pages = mmap.mmap(sound, 0, prot=mmap.PROT_READ)
pages.madvise(mmap.MADV_RANDOM)
mine, end = int(sys.argv[2]) << 18, time.time() + 60
while time.time() < end and not os.path.exists(sys.argv[3]):
    pages.madvise(mmap.MADV_DONTNEED, mine, 1 << 18)
    os.posix_fadvise(sound, mine, 1 << 18, os.POSIX_FADV_DONTNEED)
    os.posix_fadvise(lost, random.randrange(400) << 12, 4096, os.POSIX_FADV_WILLNEED)
    for page in range(64):
        pages[mine + (page << 12)]
END
for _ in $(seq $((2 * $(nproc)))); do background timeout 70 sh -c 'while [ -d "$0" ] && [ ! -e "$0/ended" ]; do :; done' "$W"; done
began=$SECONDS ids=()
for i in $(seq 16); do
	(ulimit -c 0 && python3 "$W/reader.py" "$W/job" "$i" "$W/ended" || echo $? >>"$W/ended") 2>/dev/null &
	ids+=($!)
done
wait "${ids[@]}"
touch "$W/ended"
! grep -qx -e 135 -e 137 "$W/ended" || bug "after $((SECONDS - began)) s, a program that read only a sound file ended with $(head -n 1 "$W/ended"). status says: $(problems worker-0 | grep -o 'a read of [^;]*')"
[ ! -s "$W/ended" ] || broken "a reader ended with $(head -n 1 "$W/ended")"
held "no reader got a signal"
