#!/bin/bash
# No user can see a reading list's names (BURST4). Alice's job loads a common program, and then reads 200 records of her choice, of 5,000.
# She later loads only that program in a `mount` in her closed home, which a container of Bob's has as a volume. Her runner tells his inotify those
# records' names: isOpenToOthers (agent/runners.go) sees only the agent's mount namespace. In the control the volume is bound in that namespace.
. "$(dirname "$0")/../lib.sh"
btrfs_source 400M
python3 - "$DATA" <<'PY'
import os, sys
for folder, count in ("env", 400), ("records", 5000):
    os.mkdir(f"{sys.argv[1]}/{folder}")
    for i in range(count):
        with open(f"{sys.argv[1]}/{folder}/{i}", "wb") as f:
            f.write(os.urandom(3000))
PY
chmod -R a+rX "$DATA"
up --source "btrfs:$DATA" --workers 2 --catalogs 1 --stores 1 --rtt 2ms
must sed -i "/^runners/d; /^\[agent\]/a runners = 'always'" "$LAB/worker-1.toml"
lab kill worker-1
must lab start worker-1
cat >"$W/job.py" <<'PY'
import ctypes, os, random, struct, sys, time
os.chdir(os.environ["FARSNAP_ROOT"])
libc, IN_OPEN = ctypes.CDLL(None), 0x20
if sys.argv[1] == "bob":
    watches = libc.inotify_init1(os.O_NONBLOCK)
    assert libc.inotify_add_watch(watches, b"records", IN_OPEN) > 0
    open(sys.argv[2], "w").close()
    while os.path.exists(sys.argv[2]):
        time.sleep(0.1)
for i in range(400 * (sys.argv[1] != "bob")):
    open(f"env/{i}", "rb").read()
    time.sleep(0.005)
if sys.argv[1] == "alice":
    for i in random.sample(range(5000), 200):
        open(f"records/{i}", "rb").read()
        print(i)
time.sleep(5)
if sys.argv[1] == "bob":
    try:
        events = os.read(watches, 1 << 20)
    except BlockingIOError:
        events = b""
    while events:
        end = 16 + struct.unpack_from("I", events, 12)[0]
        if name := events[16:end].rstrip(b"\0"):
            print(name.decode())
        events = events[end:]
PY
cp "$FARSNAP" "$W/program" && chmod a+rx "$W/program" "$W/job.py"
job() { FARSNAP_CONFIG=$LAB/worker-$2.toml timeout -k 5 80 setpriv --reuid "$3" --regid "$3" --clear-groups "$W/program" run --at "$W/at" -- env PATH=/usr/bin:/bin python3 "$W/job.py" "$1" >"$W/$1"; }
cd /
must job alice 0 61001
mkdir -m 777 "$W/shared" && mkdir -m 700 "$W/home" && mkdir "$W/home/at" && chown -R 61001 "$W/home" || broken "no mount point"
as() { FARSNAP_CONFIG=$LAB/worker-1.toml FARSNAP_ROOT=$W/home/at timeout -k 5 120 setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
watch() {
	FARSNAP_ROOT=$W/at timeout -k 5 120 unshare -m sh -c 'mount --bind "$0" "$FARSNAP_ROOT" && exec "$@"' "$W/home/at" \
		setpriv --reuid 61002 --regid 61002 --clear-groups /usr/bin/python3 "$W/job.py" bob "$W/shared/watching" >"$W/bob"
}
must as 61001 "$W/program" mount "$W/home/at" >/dev/null
! control || must mount --bind "$W/home/at" "$W/at"
background watch
watcher=$!
must within 30 test -e "$W/shared/watching"
must as 61001 /usr/bin/python3 "$W/job.py" again
rm "$W/shared/watching"
must wait $watcher
told=$(wc -l <"$W/bob") hers=$(sort -u "$W/bob" | grep -cxFf "$W/alice")
[ "$hers" -lt 50 ] || [ $((2 * hers)) -lt "$told" ] || bug "Bob read no record, and was told $told names, of which $hers are among Alice's 200"
held "Bob was told $told names, of which $hers are Alice's"
