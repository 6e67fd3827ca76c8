#!/bin/bash
# As second-site-inherits-ended-names, with the first site down while the second is added. A name that only the first has had
# counts as ended at the second. Breaks PIN7 and PIN16. In the control the second site has a name of its own.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-holds/common.bash"
btrfs_source 300M
echo 1 >"$DATA/version"
small_up --source "btrfs:$DATA" --stores 1
must on worker-0 pin train >/dev/null
must snap >/dev/null
must lab kill catalog-0
if control; then second_site other; else second_site ""; fi
job() { LIMIT=20 on worker-b run --at "$W/at" "$@" -- cat "$W/at/version" 2>&1; }
must within 90 job >/dev/null
# Nothing tells this site from the first with its disks lost, so it takes the operator's word, once.
if ! control && on catalog-b status | grep -q 'dismiss --names'; then must on catalog-b dismiss --names; fi
said=$(job --pin train) || bug "a name that is new to the second site gives: $said"
held "the job started"
