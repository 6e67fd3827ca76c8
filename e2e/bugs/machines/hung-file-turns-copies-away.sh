#!/bin/bash
# One file hangs on both of a source's machines (by fanotify), while they read a copy of hydrated data at a capped rate. They answer
# with referrals, so they aren't stuck, and the copy's fetches mustn't go round between them. In the control nobody reads the hung file.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
disk "$W/copies" 1G
mkdir "$W/copies/.new"
head -c 100M /dev/urandom | tee "$W/copies/.new/first" >"$W/copies/.new/second"
head -c 1000 /dev/urandom >"$W/copies/.new/hung"
rmdir "$W/copies/lost+found"
copy a 1
two_machines
for who in source reader-0; do
	must lab kill $who
	sed -i -e '/^ *read_rate =/d' -e "/^\[source\]/a read_rate = '10 MB/s'" "$LAB/$who.toml"
	must lab start $who
done
must within 60 serving 2 1
must view job 0
must on worker-0 warm first >/dev/null 2>&1

background python3 -c '
import ctypes, os, signal, sys
CLASS_CONTENT, MARK_ADD, ACCESS_PERM = 4, 1, 0x20000
libc = ctypes.CDLL(None)
events = libc.fanotify_init(CLASS_CONTENT, os.O_RDONLY)
assert libc.fanotify_mark(events, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), -1, sys.argv[1].encode()) == 0
open(sys.argv[2], "w").close()
signal.pause()' "$W/copies/a/hung" "$W/ready"
must within 10 test -e "$W/ready"
moved() {
	curl -s --noproxy '*' -m 5 "http://$(sed -n "/^\[status\]/,\$s/^listen = '\(.*\)'/\1/p" "$LAB/store-0.toml")/metrics" |
		awk '/^farsnap_link_fetches_moved_total/ { printf "%d", $2 }'
}
both_hang() { [ "$(moved)" -ge $((before + 2)) ]; }
before=$(moved)
control || { background cat "$W/job/hung" >/dev/null && must within 30 both_hang; }

before=$(moved)
on worker-0 warm second >/dev/null 2>&1 || bug "the copy can't be warmed"
count=$(($(moved) - before))
cmp "$W/job/second" "$W/copies/a/first" || bug "the copy has other bytes"
[ $count -lt 200 ] || bug "fetches went to another machine $count times, for 400 blocks"
held "fetches went to another machine $count times"
