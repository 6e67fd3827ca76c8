#!/bin/bash
# K16. A job is reading cold files, and `status` shows every store serving and none copying. One store's disk is lost, and the link is cut.
# Files that the job had read had no second copy yet. Breaks "a lost store costs no hydrated block". The control loses the disk 15 s after the job.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source
head -c 512K /dev/urandom >"$DATA/f"
for n in $(seq 1200); do cp --reflink "$DATA/f" "$DATA/f$n"; done
up --source "btrfs:$DATA" --catalogs 1 --stores 2 --rtt 5ms --rate 400Mbit
must view first 0 --pin job
must view second 1 --pin job

# Copies mostly keep up, so it can take several losses.
for round in $(seq 8); do
	seq -f f%g $((round * 150 - 149)) $((round * 150)) >"$W/names"
	background xargs -a "$W/names" -P 16 -n 5 env -C "$W/first" stdbuf -oL sha256sum >"$W/read" 2>/dev/null
	job=$!
	within 30 test -s "$W/read" || broken "the job reads nothing"
	if control; then wait $job && sleep 15; fi
	within 60 settled || broken "the stores go on copying"
	kill -9 "$(pid store-1)"
	must lab link cut >/dev/null
	lab wipe store-1
	must lab start store-1
	cp "$W/read" "$W/sums"
	all=$(wc -l <"$W/sums") got=$(good_at_once "$W/second" "$W/sums" 20)
	[ "$got" = "$all" ] || bug "no store said copying, yet only $got of $all hydrated files can be read after a disk was lost, in round $round"
	! control || break
	must lab link heal >/dev/null
	wait $job
	settle || broken "the stores don't settle"
done
held "all hydrated files were read without the source"
