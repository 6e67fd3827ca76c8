#!/bin/bash
# DIR lies in a team's directory, which has a default ACL. Under ca881442 a job writes there. After an upgrade the next job makes a
# private file, with umask 077. In the control the upgrade comes first.
# Promise (writable.md): the next job starts with the files as the last one left them, with their ACLs.
# Cause: ca881442's copies of directories inherited DIR's default ACL, which it never copied in. setAttributes in layer/attributes.go
# now takes that for a job's, and it overrides the umask.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
old=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$old" ] || { mkdir "$W/old" && git archive ca881442 | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build ca881442"
FARSNAP=$W/program
must install -m 755 "$old" "$FARSNAP"
upgrade() {
	must install -m 755 "$TESTED" "$FARSNAP" && must install -m 755 "$TESTED" "$W/bin/farsnap"
	for who in source catalog-0 store-0 worker-0 worker-1; do lab kill $who && must lab start $who; done
}
install -d -o $ADA -g $ADA "$DATA/p"
site
KEPT=$OUT/team/kept
must ada sh -ec "mkdir team; setfacl -dm u:$BOB:rx team; mkdir team/kept"
! control || upgrade
must job 'touch p/log' --pin trial
control || upgrade
mode=$(job 'umask 077; echo secret >p/token; stat -c %a p/token' --pin trial) || broken "the next job failed"
! as $BOB grep -s secret "$KEPT/p/token" || bug "a file that was made with umask 077 has $mode in the view, and bob reads its copy"
held "the file is private"
