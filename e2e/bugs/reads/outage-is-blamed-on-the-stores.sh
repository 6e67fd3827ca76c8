#!/bin/bash
# A job's closing line says what it waited for. One that waits for a cut link until its read timeout is told that all of that was for
# the site's stores, and to use more readers or a disk cache. In the control the link is healed before the timeout.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/users.bash"
btrfs_source
head -c 100K /dev/urandom >"$DATA/cold"
site
must lab link cut >/dev/null
heal_later() { sleep 10 && lab link heal >/dev/null; }
! control || background heal_later
job --read-timeout "$(control && echo 60s || echo 6s)" -- cat "$W/at/cold" >/dev/null 2>"$W/said"
line=$(grep 'this job waited for' "$W/said") || held "there was no closing line"
[[ ! $line =~ its\ [0-9a-z.]+:\ [0-9a-z.]+\ for\ the\ site ]] || bug "$line"
held "$line"
