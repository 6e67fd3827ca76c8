#!/bin/bash
# `status` names what is wrong, and pins leave a snapshot after half of `kept_for`. Here writes to the disk of source.dir stall, and a job starts. The ledger is
# written under the daemon's lock, so the source, which still serves reads, answers no destination and no operator. The pin isn't evacuated, and `status` blames the link.
# In the control that disk is full instead. Breaks OPS1, PIN1, DIR5.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
fill "$DATA/file" 2M && cp "$DATA/file" "$W/expected"
fill "$DATA/other" && cp "$DATA/other" "$W/other"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
own_disk source 900M
dir=$LAB/data/source
reconfigure source -e "s/^kept_for.*/kept_for = '60s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
next 2 && end=$((SECONDS + 62))
sleep 3

on_exit "fsfreeze -u $dir"
if control; then cat /dev/zero >"$dir/filler" 2>/dev/null; else must fsfreeze -f "$dir"; fi
must view job 0 --pin job
sleep $((end - SECONDS))
must reads "$W/job/other" "$W/other"
said=$(on worker-0 status --json | jq -r '[.problems[].what] | join("; ")')

fill "$DATA/file" 1M
rm -r "${COPIES:?}"/{1,2}
if control; then rm "$dir/filler"; else must fsfreeze -u "$dir"; fi
next 3
reads "$W/job/file" "$W/expected" || bug "the job got: $WHY. Status had said: $said"
[[ $said != *"can't reach the source"* ]] || bug "status said: $said"
held "the pin reads"
