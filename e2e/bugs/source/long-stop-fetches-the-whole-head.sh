#!/bin/bash
# Only opened files cross the link, until a job's pin needs evacuation (READ11, B7). No job has ever run, and the head has had half of `kept_for`.
# The catalog node is down for 70 s. The pin that it then makes for itself must not fetch the whole tree. In the control it is down for a moment.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 50M
copy "$(date -u -d '-13 hours' +%FT%H%M+0000)"
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '24h'/" -e "s/^interval.*/interval = '5m'/"
each kill catalog-0
control || sleep 70
each start catalog-0
sleep 15
said=$(on worker-0 estimate /) || broken estimate
[[ $said == *"50 MiB is missing"* ]] || bug "with no job, the tree has crossed the link: $said"
held "nothing was fetched"
