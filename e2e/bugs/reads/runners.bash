# shellcheck shell=bash
# Sourced after ../lib.sh, by the scripts in which Bob watches for the names on Alice's reading list.
ALICE=61001 BOB=61002

# alice_makes_a_list WHEN: on worker-0, her job loads a common program, and then reads 200 records of her choice, of 5,000. worker-1 has agent.runners = WHEN.
alice_makes_a_list() {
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
	must sed -i "/^runners/d; /^\[agent\]/a runners = '$1'" "$LAB/worker-1.toml"
	lab kill worker-1
	must lab start worker-1
	cp "$FARSNAP" "$W/program" && chmod a+rx "$W/program" "$W/job.py"
	mkdir -m 777 "$W/shared"
	cd / || broken "no root"
	must run_job $ALICE 0 load choose >"$W/alice"
}

# job.py STEP...: takes those steps in $FARSNAP_ROOT, and then prints the records that its watch was told of.
cat >"$W/job.py" <<'PY'
import ctypes, os, random, struct, sys, time
os.chdir(os.environ["FARSNAP_ROOT"])
steps, libc, IN_OPEN = sys.argv[1:], ctypes.CDLL(None), 0x20
watches = libc.inotify_init1(os.O_NONBLOCK)
if "watch" in steps:
    assert libc.inotify_add_watch(watches, b"records", IN_OPEN) > 0
if "wait" in steps:
    watching = os.path.dirname(__file__) + "/shared/watching"
    open(watching, "w").close()
    while os.path.exists(watching):
        time.sleep(0.1)
if "load" in steps:
    for i in range(400):
        open(f"env/{i}", "rb").read()
        time.sleep(0.005)
if "choose" in steps:
    for i in random.sample(range(5000), 200):
        open(f"records/{i}", "rb").read()
        print(i)
time.sleep(5)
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

# as UID WORKER COMMAND...
as() { FARSNAP_CONFIG=$LAB/worker-$2.toml timeout -k 5 120 setpriv --reuid "$1" --regid "$1" --clear-groups "${@:3}"; }
# run_job UID WORKER STEP...
run_job() { as "$1" "$2" "$W/program" run --at "$W/at" -- env PATH=/usr/bin:/bin python3 "$W/job.py" "${@:3}"; }

# alice_mounts DIR: on worker-1.
alice_mounts() {
	must install -d -o $ALICE "$1"
	must as $ALICE 1 "$W/program" mount "$1" >/dev/null
}

# alice_loads_in DIR WATCHER...: she loads only the program in her mount, while that command runs job.py's `watch wait` for Bob.
alice_loads_in() {
	background "${@:2}" >"$W/bob"
	local watcher=$!
	must within 30 test -e "$W/shared/watching"
	FARSNAP_ROOT=$1 must as $ALICE 1 /usr/bin/python3 "$W/job.py" load
	rm "$W/shared/watching"
	must wait $watcher
}

judge_what_bob_was_told() {
	local told hers
	told=$(wc -l <"$W/bob") hers=$(sort -u "$W/bob" | grep -cxFf "$W/alice")
	[ "$hers" -lt 50 ] || [ $((2 * hers)) -lt "$told" ] || bug "Bob read no record, and was told $told names, of which $hers are among Alice's 200"
	held "Bob was told $told names, of which $hers are Alice's"
}
