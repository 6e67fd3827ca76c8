#!/bin/bash
# An old `source.dir` costs no pin its snapshot (SRC3, DIR4, DIR10, PIN1). The site recycles its oldest copy that isn't held, and
# publishes it again. `source.dir` is put back from a backup in which that directory was held, and starts before the link is up.
# The source takes its stale record for the site's hold, and adopts the new copy without running `hold`. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*"
with_hold_commands "$COPIES/1001"
# recycle OLD NEW: the site's tool, which spares what is held.
recycle() {
	! site_holds "$COPIES/$1" || return 1
	fill "$DATA/file" && must cp -a "$DATA" "$W/truth/$2"
	must mv "$COPIES/$1" "$COPIES/.new" && must cp -a "$DATA/." "$COPIES/.new" && finish "$COPIES/.new" "$COPIES/$2"
}
must snap >/dev/null
lab kill source && must cp -a "$LAB/data/source" "$W/backup" && must lab start source
fill "$DATA/file" && publish 1002
must snap >/dev/null
released() { ! site_holds "$COPIES/1001"; }
must within 30 released

lab kill source
must recycle 1001 1003
control || { rm -rf "${LAB:?}/data/source" && must cp -a "$W/backup" "$LAB/data/source"; }
: >"$W/commands"
must lab link cut >/dev/null
must lab start source
has_adopted() { [[ " $(holds 2>/dev/null) " == *" 3 "* ]]; }
must within 60 has_adopted
must lab link heal >/dev/null
must snap >/dev/null
must view job 0
must test "$(stat -c %y "$W/job/file")" = "$(stat -c %y "$W/truth/1003/file")"

fill "$DATA/file" && publish 1004
must snap >/dev/null
within 15 site_holds "$COPIES/1003"
said="The source held $(holds), had run [$(commands)], and status had [$(problems)]"
recycle 1003 1005
reads "$W/job/file" "$W/truth/1003/file" || bug "the site recycled the job's copy, which wasn't held, and the job got: $WHY. $said"
held "the job's copy stayed held. $said"
