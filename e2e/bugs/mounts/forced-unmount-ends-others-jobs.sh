#!/bin/bash
# Root runs `umount -f` on one user's mount of a shared pin. All uses of a pin on a worker are one FUSE connection, which the kernel
# then aborts, so another user's running job loses its view too. Breaks READ2, MOUNT2, PIN1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
btrfs_source
echo one >"$DATA/a"
echo two >"$DATA/b"
must chmod -R a+rX "$DATA"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 1ms
for_users
must install -d -o 61001 "$W/home" "$W/home/view"
must install -d -o 61002 "$W/job"
must as 61001 "$W/program" pin --share study >/dev/null
must as 61001 "$W/program" mount --pin study "$W/home/view" >/dev/null

background as 61002 "$W/program" run --pin @61001/study --at "$W/at" -- \
	sh -c "cat $W/at/a && touch $W/job/began && until [ -e $W/go ]; do sleep 0.2; done; cat $W/at/b" >"$W/job.out" 2>&1
job=$!
must within 30 test -e "$W/job/began"
if control; then must umount "$W/home/view"; else must umount -f "$W/home/view"; fi
sleep 2
touch "$W/go"
wait $job || bug "another user's job, on a view of its own, exits $?: $(grep -v '^one' "$W/job.out" | head -2 | tr '\n' ' ')"
held "the other user's job reads on"
