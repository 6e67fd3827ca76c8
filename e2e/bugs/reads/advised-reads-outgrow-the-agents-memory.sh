#!/bin/bash
# An agent needs 2.5 times its `cache_size` at most, also with huge queues. The link is cut. Sixty-four jobs of one thread each tell the kernel
# of the next 500 small files that they will read (POSIX_FADV_WILLNEED). Every waiting request takes a buffer of 136 KiB,
# and nothing bounds their sum over views. Breaks LIMIT1, and sizing.md. In the control the jobs advise of 5 files.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/load.bash"
btrfs_source
files "$DATA/samples" 500 3000
up --source "btrfs:$DATA" --workers 1 --catalogs 1
setting worker-0 agent 'cache_size = "256 MiB"'
must lab link cut >/dev/null
cat >"$W/job.py" <<'PY'
import os, sys
for i in range(int(sys.argv[2])):
    fd = os.open(f"{sys.argv[1]}/f{i}", os.O_RDONLY)
    os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED), os.close(fd)
print(flush=True)
open(f"{sys.argv[1]}/f0", "rb").read()
PY
for _ in $(seq 64); do
	LIMIT=70 background on worker-0 run --at "$W/at" -- python3 "$W/job.py" "$W/at/samples" "$(control && echo 5 || echo 500)" >>"$W/advised" 2>/dev/null
done
settled() { [ "$(wc -l <"$W/advised")" -eq 64 ] || [ "$(peak_mib worker-0)" -gt 900 ]; }
within 60 settled
sleep 3
peak=$(peak_mib worker-0)
lab link heal >/dev/null
wait
[ "$peak" -le 640 ] || bug "for 64 jobs that wait for 1.5 MB, the agent took $peak MiB; 2.5 times cache_size is 640 MiB"
held "the agent took $peak MiB at most"
