#!/bin/bash
# A file has a second name in a directory that its owner may enter, but not list. A job writes the first name. The next job on that DIR
# must read the write under both. In the control she may list the directory.
# Cause: `listOf` (fusefs/twins.go) hides from a copy-up the names that its user could not have found, so DIR never gets them.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
must install -d -o $ADA "$DATA/own"
must install -d -m "$(control && echo 755 || echo 711)" "$DATA/box"
printf old >"$DATA/own/one" && chown $ADA "$DATA/own/one" && ln "$DATA/own/one" "$DATA/box/other"
site
job 'printf new 1<>own/one' 2>"$W/said" || {
	! control || broken "the job failed: $(cat "$W/said")"
	held "the job failed: $(cat "$W/said")"
}
got=$(job 'cat own/one; echo; cat box/other' | xargs)
[ "$got" = "new new" ] || bug "after a job had written \"new\", the next read \"$got\" under the file's two names"
held "both names have the write"
