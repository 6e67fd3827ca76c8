#!/bin/bash
# A read gives its snapshot's bytes, or fails (B3, UP7). d25255d stored a wrong block, and its pin's hold was then broken. After the upgrade the recheck ends with no problem in
# `status`, but the pin still reads the wrong bytes. In the control the pin keeps its hold.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
wrong_block
must on worker-0 pin job >/dev/null
sleep 1.1 && echo three >"$DATA/version" && image 3 && must snap >/dev/null
if ! control; then
	must on source holds break 2 >/dev/null
	must within 60 released 2
fi
upgrade
each start all
must within 90 sound
on catalog-0 verify --contents >"$W/verify"
verified=$?
each kill worker-1 && each start worker-1
got=$(seen 1 --pin job)
! control || [ -n "$got" ] || broken "$(last_said)"
[ "${got:-2}" = 2 ] || bug "after the recheck the pin reads '$got' for '2'. \`verify --contents\` exited with $verified, and status has $(problems catalog-0)"
held "the pin gave ${got:-an error}"
