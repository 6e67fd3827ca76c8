#!/bin/bash
# With the link cut, 16 processes of one job write out a mapping of the same cold file under `--read-timeout 1s`. The fault is then inside
# a system call, and they fail one after another. The changelog says twice the timeout, however many read. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA" 16 1000
up --source "btrfs:$DATA" --workers 1
must view job 0 --read-timeout 1s
must lab link cut

read -r failed took < <(timeout -s KILL 100 python3 - "$W/job" "$(control && echo 16 || echo 1)" <<'PY'
import mmap, os, sys, time
maps = [mmap.mmap(os.open(f"{sys.argv[1]}/f{i % int(sys.argv[2])}", os.O_RDONLY), 0, prot=mmap.PROT_READ) for i in range(16)]
began = time.monotonic()
for mapped in maps:
    if os.fork() == 0:
        try:
            os.write(os.memfd_create("copy"), mapped)
        except OSError:
            os._exit(1)
        os._exit(0)
failed = sum(os.waitstatus_to_exitcode(os.wait()[1]) == 1 for _ in maps)
print(failed, round(time.monotonic() - began))
PY
) || bug "some of 16 processes still waited after 100 s"
[ "$failed" = 16 ] || bug "only $failed of 16 writes failed in $took s"
[ "$took" -le 10 ] || bug "with a timeout of 1 s they should fail after 2 or 3 s; the last took $took s"
held "all 16 writes failed within $took s"
