#!/bin/bash
# If an outage outlasts `kept_for`, jobs lose the "cold files that only the deleted snapshot had" (drivers.md, DIR5, PIN1, B9). Here that is none: the
# job's file is unchanged, and held in later snapshots. But `Rescuable` takes the pruning for `holds break`, so the pin is never evacuated again. With all
# well again the file changes, and the source releases its last copy. In the control the outage is left out.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
copies_source
mkdir "$DATA/mine" && fill "$DATA/mine/file" && cp "$DATA/mine/file" "$W/expected"
copy 1
up --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms
reconfigure source -e "s/^kept_for.*/kept_for = '30s'/" -e "s/^interval.*/interval = '2s'/"
next() { echo "$1" >"$DATA/version" && copy "$1" && must snap >/dev/null; }
next 2 && end=$((SECONDS + 31))
must view job 0 --pin job --subtree mine
next 3
control || must lab link cut
sleep $((end - 18 - SECONDS)) && copy 4 && sleep 9 && copy 5 && sleep 9 && copy 6
! control || must within 60 released 2
rm -r "${COPIES:?}"/{1,2}
must within 60 released 2
control || must lab link heal
next 7 && sleep 8 && next 8 && sleep 4

fill "$DATA/mine/file" && next 9 && sleep 8
said=$(problems worker-0)
reads "$W/job/file" "$W/expected" || bug "the file changed only after the outage, and the site still has it in six copies, but the job got: $WHY. status had: $said"
held "the pin reads"
