#!/bin/bash
# The operator takes a child back in with farsnap:exclude=false, as other ZFS tools spell it. It stays left out: jobs list
# an empty directory, with no error, and `status` has no problem. The control sets `off`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
value=false
! control || value=off
must zfs create tank/data; must zfs create -o farsnap:exclude=on tank/data/team
echo text >/tank/data/team/file
up tank/data
must zfs set farsnap:exclude=$value tank/data/team
if ! said=$(snap 2>&1); then
	! control && [[ $said = *farsnap:exclude* ]] && held "the value was refused"
	broken "$said"
fi
must view job
got=$(get $W/job/team/file)
[[ $got = text ]] || { ! control && [[ $got = *Input/output* ]]; } ||
	bug "with farsnap:exclude=$value, a job lists '$(names $W/job)'; status: $(on source status --json | grep what || echo no problem)"
held "a job got: $got"
SCRIPT
