# shellcheck shell=bash
# Sourced with FIRST and PERIOD, the seconds at which a job gets signals. With the link cut, it touches a cold page twice. Each fault must wait.
btrfs_source 1G
fill "$DATA" 1 100K
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view job 0 --read-timeout 1s
must lab link cut
read -r first second < <(python3 - "$W/job/f1" "$1" "$2" <<'END'
import mmap, os, select, signal, sys, time
mapped = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
caught, tell = os.pipe2(os.O_NONBLOCK)
times = [time.monotonic()]
job = os.fork()
if job == 0:
    signal.set_wakeup_fd(tell)
    for number in signal.SIGALRM, signal.SIGBUS:
        signal.signal(number, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[3]))
    mapped[0]  # Each return from the handler touches it again.
    os._exit(0)
while len(times) < 3 and time.monotonic() < times[0] + 60:
    if select.select([caught], [], [], 1)[0] and os.read(caught, 1)[0] == signal.SIGBUS:
        times.append(time.monotonic())
os.kill(job, signal.SIGKILL)
os.wait()
print(*(round(1000 * (b - a)) for a, b in zip(times, times[1:])))
END
)
[ -n "$second" ] || broken "the job didn't get SIGBUS twice in 60 s"
[ "$first" -ge 1000 ] || bug "the first SIGBUS came after $first ms"
[ "$second" -ge 900 ] || bug "the first SIGBUS came after $first ms, and the second after $second ms"
held "the faults waited $first and $second ms"
