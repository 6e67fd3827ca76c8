#!/bin/bash
# A job starts in `current`, a link to a release, with `--at data`. The link is then pointed at the next release. The job's directory is
# as it was, and `data` still leads to its view, but `run` kills it, since it watches the path that it made from $PWD. Breaks READ2 and MOUNT4.
. "$(dirname "$0")/../lib.sh"
btrfs_source
echo one >"$DATA/file"
up --source "btrfs:$DATA" --workers 1 --catalogs 1
mkdir -p "$W/v1/data" "$W/v2/data" && ln -s v1 "$W/current"
job() {
	cd "$W/current" && on worker-0 run --at data -- sh -c "touch $W/began; until [ -e $W/go ]; do sleep 0.1; done; cat data/file"
}
background job >"$W/read" 2>"$W/said"
id=$!
must within 60 test -e "$W/began"
control || ln -sfn v2 "$W/current"
sleep 3
touch "$W/go"
wait $id || bug "the job failed: $(cat "$W/said")"
grep -q one "$W/read" || bug "the job read something else: $(cat "$W/read")"
held "the job read its view, and ended well"
