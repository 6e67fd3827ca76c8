#!/bin/bash
# A child's files move to another file system, which is mounted in its place, and the child stays unmounted. Jobs get
# the old child's files, with no error. The control destroys the child first.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data; must zfs create tank/data/team
echo old >/tank/data/team/file
if control; then must zfs destroy tank/data/team; else must zfs set canmount=noauto tank/data/team; must zfs unmount tank/data/team; fi
must zfs create -o mountpoint=/tank/data/team tank/moved
echo new >/tank/data/team/file
up tank/data
must view job
got=$(get $W/job/team/file)
[[ $got = new || $got = *Input/output* ]] ||
	bug "team/file is 'new' at the source, and a job reads '$got'; status: $(on source status --json | grep what || echo no problem)"
held "a job got: $got"
SCRIPT
