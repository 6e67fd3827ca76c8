#!/bin/bash
# A read is never partial (B3, READ2), and after a failed one `run` never exits 0 (READ4). A job lays an overlay with metacopy=on over an environment in its view, and
# changes a hard-linked file's mode. It opens the file, and tidies up early: it removes the name, and detaches the overlay. The file's tail is lost with a broken hold.
# One read returns only the head, with no error or signal, and the job exits 0. In the control the name stays.
# Cause: isMemory in fusefs/failure.go takes any removed file on a mount that isn't listed for shared memory.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
mkdir "$DATA/env" "$W/root"
head -c 32M /dev/urandom >"$DATA/env/weights"
ln "$DATA/env/weights" "$DATA/cached"
disk "$W/scratch" 16M
mkdir "$W/scratch/upper" "$W/scratch/work"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
cat >"$W/job.sh" <<'SH'
cd "$1" && mount -t overlay -o metacopy=on,lowerdir=at/env,upperdir=scratch/upper,workdir=scratch/work overlay root || exit 9
chmod a+x root/weights && exec <root/weights || exit 9
head -c 4k root/weights >/dev/null || exit 9
[ -n "$2" ] || rm root/weights || exit 9
umount -l root && touch begun || exit 9
until [ -e go ]; do sleep 0.1; done
dd of=result bs=32M count=1 status=none
SH
job() { LIMIT=90 on worker-0 run --at "$W/at" -- sh "$W/job.sh" "$W" "${CONTROL:-}" 2>"$W/said"; }
background job
reader=$!
must within 30 test -e "$W/begun"
rm "$DATA/env/weights" "$DATA/cached"
must snap >/dev/null
must on source holds break 1 >/dev/null
touch "$W/go"
wait $reader || held "the job ended with $?: $(cat "$W/said")"
got=$(stat -c %s "$W/result")
[ "$got" -lt $((32 << 20)) ] || broken "the read didn't fail"
bug "the read returned $got of $((32 << 20)) bytes with no error, and the job exited 0: $(cat "$W/said")"
