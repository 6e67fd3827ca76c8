#!/bin/bash
# A restore of the source costs no pin its snapshot (SRC3, DIR8, DIR10, HOLD3). The site's names rotate. The source machine, with
# `source.dir` and `catalog_copy`, is put back from a backup while the link is down. It has a hold whose snapshot, then hourly.1, was since released and
# pruned. The source runs `release` on hourly.1, which is now a job's snapshot, and the site prunes that. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
rotate
small_up --source "directory:$COPIES/hourly.*"
mkdir "$W/second" && lab kill source && must sed -i -e '/^ *catalog_copy/d' -e "/^\[source\]/a catalog_copy = '$W/second'" "$LAB/source.toml"
with_hold_commands "$COPIES/hourly.0"
next() { rotate && must snap >/dev/null; }
# prune NAME: the site's tool, which spares what is held.
prune() { site_holds "$COPIES/$1" || rm -rf "${COPIES:?}/$1"; }

must on worker-0 pin earlier >/dev/null
next
must within 30 holds_are "1 2"
lab kill source && mkdir "$W/backup" && must cp -a "$LAB/data/source" "$W/second" "$W/backup" && must lab start source
must on worker-0 unpin earlier >/dev/null
must within 30 holds_are 2
prune hourly.1

next && cp "$DATA/file" "$W/truth/file"
must view job 0
next
must within 30 holds_are "3 4"
must site_holds "$COPIES/hourly.1"

must lab link cut >/dev/null
lab kill source
control || { rm -rf "${LAB:?}/data/source" "${W:?}/second" && must cp -a "$W/backup/source" "$LAB/data" && must cp -a "$W/backup/second" "$W"; }
: >"$W/commands"
must lab start source
released() { ! site_holds "$COPIES/hourly.1"; }
within 30 released && sleep 5
prune hourly.1
ran=$(commands)
must lab link heal >/dev/null
reads "$W/job/file" "$W/truth/file" || bug "the source ran [$ran], the site pruned the job's snapshot, and the job got: $WHY"
held "the job's snapshot stayed held, and the source ran [$ran]"
