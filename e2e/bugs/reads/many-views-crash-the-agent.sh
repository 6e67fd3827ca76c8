#!/bin/bash
# A user may have 256 views on a worker, and no user stops another. Six users mount 240 views each, and read 24 cold files in each
# with 16 threads. Every view then keeps about eight of the agent's threads while it is idle. At 10,000 the agent dies.
# Breaks LIMIT3, CHECK9, CHECK11. The control reads the same files with one thread.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0" # The mounts would slow other programs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/load.bash"
[ $(($(cat /proc/sys/kernel/pid_max) - $(cut -d/ -f2 /proc/loadavg | cut -d' ' -f1))) -gt 22000 ] || broken "too few free process ids"
btrfs_source
files "$DATA/set" 40320 100
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 2 --rtt "$(control && echo 1ms || echo 60ms)"
agent=$(pid worker-0)

cat >"$W/user.py" <<'PY'
import os, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
program, home, threads = sys.argv[1], sys.argv[2], int(sys.argv[3])
first = int(home[-1]) * 240 * 24
def read(path):
    fd = os.open(path, os.O_RDONLY)
    os.read(fd, 5000), os.close(fd)
with ThreadPoolExecutor(threads) as pool:
    for i in range(240):
        os.makedirs(f"{home}/{i}")
        if subprocess.run([program, "mount", "--pin", "mine", f"{home}/{i}"], stdout=subprocess.DEVNULL).returncode:
            break
        list(pool.map(read, [f"{home}/{i}/set/f{n}" for n in range(first + 24 * i, first + 24 * i + 24)]))
PY
mkdir -m 777 "$W/home"
for user in 1 2 3 4 5 6; do
	FARSNAP_CONFIG=$LAB/worker-0.toml background setpriv --reuid 6100$user --regid 6100$user --clear-groups \
		python3 "$W/user.py" "$FARSNAP" "$W/home/$user" "$(control && echo 1 || echo 16)" 2>>"$W/errors"
done
most=0
over() {
	local now
	now=$(awk '/^Threads/ { print $2 }' "/proc/$agent/status" 2>/dev/null)
	most=$((${now:-0} > most ? now : most))
	! alive worker-0 || [ -z "$(jobs -r)" ]
}
within 300 over || broken "the mounts took too long; the agent has $most threads"
views=$(grep -c " $W/home/" /proc/self/mountinfo)
alive worker-0 || bug "with $views views the agent died: $(grep -m1 -A1 'thread limit\|^panic\|^fatal' "$LAB/logs/worker-0.log" | tr '\n' ' ')"
[ "$views" -ge 240 ] || broken "only $views views were mounted: $(head -1 "$W/errors")"
held "the agent has $views views, and had $most threads at most; $(sort -u "$W/errors" | head -3)"
