#!/bin/bash
# A restored source finds the destination's snapshots again, also after a rotation (SRC3, DIR8, DIR10). The source machine, with `source.dir` and the second place,
# is put back from a backup whose snapshots the site has since pruned. The names rotate once while it is down. It doesn't know the head, which is whole at hourly.1,
# for its own. So replication stops until a takeover, and the job's cold reads wait. In the control the names don't rotate meanwhile.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
rotate
small_up --source "directory:$COPIES/hourly.*"
mkdir "$W/second" && lab kill source && must sed -i -e '/^ *catalog_copy/d' -e "/^\[source\]/a catalog_copy = '$W/second'" "$LAB/source.toml"
with_hold_commands "$COPIES/hourly.0"
must snap >/dev/null
lab kill source && mkdir "$W/backup" && must cp -a "$LAB/data/source" "$W/second" "$W/backup" && must lab start source
rotate && cp "$DATA/file" "$W/truth/file" && must snap >/dev/null
must view job 0
must within 30 holds_are 2
rm -rf "${COPIES:?}/hourly.1"

lab kill source
rm -rf "${LAB:?}/data/source" "${W:?}/second" && must cp -a "$W/backup/source" "$LAB/data" && must cp -a "$W/backup/second" "$W"
control || rotate
must lab start source
reads "$W/job/file" "$W/truth/file" 30 || bug "the job got: $WHY. Status has [$(problems)]"
held "the job read its file"
