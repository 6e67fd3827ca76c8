#!/bin/bash
# With `kept_for`, pins are evacuated in time, and only their changed files take room (DIR5, HOLD8, PIN1). One snapshot comes late, so the stores keep
# all 50 MB of a long job. They still do once later snapshots have those files unchanged. Another job's 40 MB, which do change, then don't fit,
# and the site prunes on time. In the control no snapshot is late. ca881442 passes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA/still" "$DATA/busy"
fill "$DATA/still/file" 50M && fill "$DATA/busy/file" 40M && cp "$DATA/busy/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms --store-capacity 200MB
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && made=$SECONDS && must snap >/dev/null; }
next 2
must view long 0 --pin long --subtree still
control || sleep $((made + 24 - SECONDS))
next 3 && end=$((made + 32))
must view job 0 --pin job --subtree busy
fill "$DATA/busy/file" 40M
for ((n = 4; SECONDS < end; n++)); do next "$n" && sleep 7; done

said=$(problems worker-0)
rm -r "${COPIES:?}"/{1,2,3}
reads "$W/job/file" "$W/expected" || bug "40 MB had changed, of which 80 MB fit, but the job got: $WHY. status had: $said"
held "the pin reads"
