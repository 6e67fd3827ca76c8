#!/bin/bash
# One job packs the directory `model` into a file of that name. Meanwhile another runs chmod -R, and ends later. The control leaves that out.
# Promise (writable.md): "a chmod takes nothing of another's contents".
# Cause: only files are Restyled. dueSince in layer/baseline.go calls a directory's chmod a change, so mkdir in writer.go removes what is in its place.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
mkdir -p "$DATA/p/model"
echo old >"$DATA/p/model/shard"
chown -R $ADA:$ADA "$DATA/p"
site
background job "$(control || echo 'chmod -R g+w p;') $GATE" --pin trial
first=$!
at_gate
must job 'cd p; echo trained >model/shard; tar cf packed model; rm -r model; mv packed model' --pin trial
open_gate
must wait $first
found=$(job 'tar xOf p/model 2>/dev/null || find p/model -printf "%p %y\n"' --pin trial | xargs)
[ "$found" = trained ] || bug "both jobs succeeded, and in place of the packed result the next job finds only: $found"
held "the result was kept"
