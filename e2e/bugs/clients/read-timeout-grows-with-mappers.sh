#!/bin/bash
# With the link cut, 16 processes of one job map the same cold file under `--read-timeout 1s`, as ranks do with a library or a checkpoint.
# They get SIGBUS one after another, the last after half a minute. The changelog says twice the timeout, however many read. Breaks MOUNT7.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
files "$DATA" 16 1000
up --source "btrfs:$DATA" --workers 1
must view job 0 --read-timeout 1s
must lab link cut

read -r failed took < <(timeout -s KILL 100 python3 - "$W/job" "$(control && echo 16 || echo 1)" <<'PY'
import mmap, os, resource, signal, sys, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
maps = [mmap.mmap(os.open(f"{sys.argv[1]}/f{i % int(sys.argv[2])}", os.O_RDONLY), 0, prot=mmap.PROT_READ) for i in range(16)]
began = time.monotonic()
for mapped in maps:
    if os.fork() == 0:
        mapped[0]
        os._exit(0)
failed = sum(os.waitstatus_to_exitcode(os.wait()[1]) == -signal.SIGBUS for _ in maps)
print(failed, round(time.monotonic() - began))
PY
) || bug "some of 16 processes still waited after 100 s"
[ "$failed" = 16 ] || bug "only $failed of 16 processes got SIGBUS in $took s"
[ "$took" -le 10 ] || bug "faults with a timeout of 1 s should fail after 2 or 3 s; the last took $took s"
held "all 16 faults failed within $took s"
