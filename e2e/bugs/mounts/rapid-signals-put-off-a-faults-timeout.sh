#!/bin/bash
# With the link cut, six jobs under `--read-timeout 1s` each touch a mapping of a cold file, and catch a signal every 0.1 or 0.03 ms.
# They get SIGBUS late, or never. Breaks MOUNT7.
#   CONTROL=1   a signal every 10 ms
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA" 6 100K
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view job 0 --read-timeout 1s
must lab link cut
cat >"$W/job.py" <<'END'
import mmap, os, signal, sys
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[2]))
mapped[0]
END
ulimit -c 0
ids=() periods=(0.0001 0.00003)
for i in 1 2 3 4 5 6; do
	background timeout -s KILL 10 python3 "$W/job.py" "$W/job/f$i" "$(control && echo 0.01 || echo "${periods[i % 2]}")"
	ids+=($!)
done
late=0
for id in "${ids[@]}"; do
	wait "$id"
	case $? in
	135) ;;
	137) late=$((late + 1)) ;;
	*) broken "a job didn't touch its mapping" ;;
	esac
done 2>/dev/null
[ $late = 0 ] || bug "$late of 6 jobs had no SIGBUS after 10 s"
held "all 6 jobs got SIGBUS"
