#!/bin/bash
# Users learn only what the source allows. Here a user may search a directory but not list it, and reads one file there by
# name, under --record. That file has a second name beside it. In the control the second is a copy.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../layers/common.bash"
btrfs_source 300M
install -d -m 711 -o $BOB "$DATA/study"
echo scan >"$DATA/study/patient-jane-doe"
$(control && echo cp || echo ln) "$DATA/study/patient-jane-doe" "$DATA/study/sample-17"
site
! ada ls "$DATA/study" 2>/dev/null || broken "the source lets the user list it"
must ada farsnap run --at "$AT" --record list -- cat "$AT/study/sample-17" >/dev/null
! grep -q patient "$OUT/list" || bug "the job read study/sample-17, and the list says: $(cat "$OUT/list")"
held "the list says: $(cat "$OUT/list")"
