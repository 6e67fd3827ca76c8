#!/bin/bash
# A directory of the snapshot shuts bob out with an ACL. Under ca881442 a job writes a file in it. After an upgrade the next job looks at it.
# The control leaves the upgrade out.
# Promise (writable.md): ACLs are kept, and the next job starts as the last one ended.
# Cause: ca881442 kept no ACLs, and at the copy in setAttributes in layer/attributes.go takes that for a job's removal.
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
must setfacl -m "u:$BOB:-" "$DATA/p"
site
must job 'touch p/log' --pin trial
control || upgrade
found=$(job 'getfacl -cn p' --pin trial) || broken "the next job failed"
grep -q "user:$BOB:---" <<<"$found" || bug "no job removed the directory's ACL, and it has: $(xargs <<<"$found")"
held "the directory has its ACL"
