#!/bin/bash
# A file system in the tree is mounted on top of another mount, as every automount is, and one on top of a child.
# Jobs list empty directories there, with no error. In the control nothing is mounted under them.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
guest <<'SCRIPT'
must zfs create tank/data
mkdir /tank/data/auto /tank/data/team
control || { must zfs create tank/data/team; must mount -t tmpfs tmpfs /tank/data/auto; }
for dir in auto team; do must mount -t tmpfs tmpfs /tank/data/$dir; echo text >/tank/data/$dir/file; done
up tank/data
must view job
empty=
for dir in auto team; do got=$(get $W/job/$dir/file); [[ $got = text || $got = *Input/output* ]] || empty+=" $got;"; done
[ -z "$empty" ] || bug "a job got:$empty status: $(on source status --json | grep what || echo no problem)"
held "neither showed as empty"
SCRIPT
