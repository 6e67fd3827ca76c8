#!/bin/bash
# A second destination with one store is added beside one with two, and both keep the default destination.name. It waits for as many
# stores as the first has, so it starts no job, and `status` says that its nodes have restarted. Breaks PIN16, and retention.md on a second site.
# In the control both have one store.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
if control; then small_up --source "btrfs:$DATA" --stores 1; else small_up --source "btrfs:$DATA"; fi
must snap >/dev/null
second_site ""
must within 60 head_is 2 worker-b
job_starts() { LIMIT=20 on worker-b run --at "$W/at" -- cat "$W/at/version" >/dev/null 2>&1; }
within 60 job_starts || bug "the second site has the tree, and has started no job in 60 s; status: $(problems worker-b)"
held "the second site started a job"
