#!/bin/bash
# A job without look-ahead reads 2,000 tiny files, as an earlier job did before it went on to its data. The reading list is outside the
# view's budget, so the job takes that data from the stores too. Breaks READ9.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 2G
files "$DATA/program" 2000 200
files "$DATA/data" 200 900000
up --source "btrfs:$DATA" --workers 2 --rtt 2ms
must on worker-0 warm program data >/dev/null
must view earlier 0
read_files "$W/earlier/program" 0 1999
# In the control the earlier job ends here.
control || read_files "$W/earlier/data" 0 199
sleep 3

must view job 1
read_files "$W/job/program" 0 1999
sleep 3
read -r bytes taken < <(on worker-1 status --json | jq -r '.views[0].stats | "\(.read_bytes) \(.site_bytes)"')
[ "$taken" -le $((2 * bytes + (16 << 20))) ] || bug "a view that read $bytes bytes took $taken from the stores"
held "a view that read $bytes bytes took $taken from the stores"
