#!/bin/bash
# With the link cut and `--read-timeout 1s`, two processes touch a cold page again after each SIGBUS. A third touches it once, and
# catches a signal every 100 ms. It waits far past its timeout. Breaks MOUNT7.
#   CONTROL=1   the third gets no signals
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../stores/common.bash"
btrfs_source 1G
fill "$DATA" 1 100K
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view job 0 --read-timeout 1s
must lab link cut
cat >"$W/job.py" <<'END'
import mmap, os, signal, sys
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
signal.signal(signal.Signals[sys.argv[2]], lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[3]), float(sys.argv[3]))
mapped[0]  # Each return from a handler touches it again.
END
ulimit -c 0
for _ in 1 2; do background /usr/bin/python3 "$W/job.py" "$W/job/f1" SIGBUS 0; done
sleep 3
for _ in 1 2 3 4 5 6; do
	{ timeout -s KILL 12 python3 "$W/job.py" "$W/job/f1" SIGALRM "$(control && echo 0 || echo 0.1)"; } 2>/dev/null
	case $? in
	135) ;;
	137) bug "with a timeout of 1 s, the job had no SIGBUS after 12 s" ;;
	*) broken "the job didn't touch its mapping" ;;
	esac
done
held "six jobs in turn got SIGBUS"
