#!/bin/bash
# With the directory driver, a copy gains and loses files after it was adopted. `verify --listing` says that the snapshot "matches the
# file system", since it compares the catalog with the driver's own manifest and lists nothing. Breaks OPS9.
. "$(dirname "$0")/../lib.sh"
mkdir "$W/copies" "$W/copies/.new" "$W/copies/.new/d"
echo one >"$W/copies/.new/d/deleted" && finish "$W/copies/.new" "$W/copies/1"
up --source "directory:$W/copies/*" --catalogs 1 --stores 1 --workers 1 --rtt 1ms
must on worker-0 wait >/dev/null
must view job 0
control || { rm "$W/copies/1/d/deleted" && echo two >"$W/copies/1/d/added"; }

said=$(on source verify --listing --json 2>/dev/null | jq -r '.results[0] | .state + ": " + .detail')
shown=$(ls "$W/job/d") there=$(ls "$W/copies/1/d")
[ -n "$said" ] || broken "verify gave no result"
[ "$shown" = "$there" ] || [[ $said != sound:* ]] || bug "the snapshot has '$shown' and the file system '$there', and verify says $said"
held "verify says $said"
