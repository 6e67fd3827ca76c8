#!/bin/bash
# A reader waits for a cold file while the source is paused. The agent, which has read its request, is then paused too.
# Linux lets no signal end that wait. Breaks MOUNT9. In the control the agent is paused before the request.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
head -c 4096 /dev/urandom | tee "$DATA/warm" >"$DATA/cold"
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1 --rtt 2ms
must view v 0
must cat "$W/v/warm" >/dev/null
must head -c 0 "$W/v/cold"
must lab pause source

! control || must lab pause worker-0
background dd if="$W/v/cold" of=/dev/null iflag=direct bs=4096 status=none
reader=$!
within 30 grep -q 'request_wait_answer\|fuse_' "/proc/$reader/stack" || broken "the reader doesn't wait"
sleep 1
control || must lab pause worker-0
must kill -9 "$reader"
within 15 gone "$reader" && held "SIGKILL ended the reader"
place=$(cat "/proc/$reader/wchan")
must lab kill worker-0
within 30 gone "$reader" || broken "killing the agent, which the manual advises, doesn't free it"
bug "15 s after SIGKILL the reader still slept in $place, until the agent was killed"
