#!/bin/bash
# Linux before 6.9 can't send a request again. The agent dies with a read in hand. While it is down, two processes look up one name, and
# the second is killed. That one must die, and the next agent must answer the others. The control kills the first lookup too.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
echo 1 >"$DATA/f"
must head -c 1000000 /dev/urandom >"$DATA/cold"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must view job 0
waits_in() { within 60 grep -qs "$2" "/proc/$1/stack" || broken "no wait in $2"; }
must test -e "$W/job/cold"
must lab pause store-0
background dd if="$W/job/cold" of="$W/read" iflag=direct bs=64k 2>"$W/said"
reader=$!
waits_in $reader fuse_direct_io
must stat -f "$W/job" >/dev/null # The agent has taken all earlier requests.
must lab kill worker-0
background cat "$W/job/f" >"$W/first" 2>&1
first=$!
waits_in $first request_wait_answer
background cat "$W/job/f" >/dev/null 2>&1
second=$!
waits_in $second d_alloc_parallel
! control || kill -9 $first
kill -9 $second
within 30 gone $second || bug "the second process is there 30 s after SIGKILL, in $(head -n 1 "/proc/$second/stack")"
must lab resume store-0
must lab start worker-0
within 120 gone $reader && cmp -s "$W/read" "$DATA/cold" || bug "the read that was under way is stuck or wrong: $(head -n 1 "$W/said")"
within 120 gone $first && { control || [ "$(cat "$W/first")" = 1 ]; } || bug "the first process is stuck, or got: $(cat "$W/first")"
held "the killed process ended, and the others got their answers"
