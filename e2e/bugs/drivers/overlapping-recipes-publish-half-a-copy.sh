#!/bin/bash
# Directory driver on plain copies. The recipe in drivers.md is run again while the first run is about to publish, as by cron. The second
# run empties .new and begins its copy, which the first then renames into place. Jobs get part of the tree. Breaks B1, DIR4.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
copies_source
must mkdir "$DATA"/d{1..9}
for n in $(seq 9); do echo "$n" >"$DATA/d$n/file"; done
use_recipe
must bash -c "$recipe"
small_up --source "directory:$COPIES/*"

# A tree that takes four seconds to copy.
mkdir "$W/slow" "$W/late"
install /dev/stdin "$W/slow/cp" <<SLOW
#!/bin/bash
mkdir "\$3" || exit
for dir in "\$2"/*; do $(command -v cp) -a "\$dir" "\$3/" && sleep 0.4 || exit; done
SLOW
install /dev/stdin "$W/late/farsnap" <<<"sleep 2; exec $W/bin/farsnap \"\$@\""
PATH=$W/late:$PATH background bash -c "$recipe"
first=$!
must within 30 [ -e "$COPIES/.new/d9/file" ]
! control || wait $first
PATH=$W/slow:$PATH bash -c "$recipe" 2>/dev/null
wait $first
try_snap
must view job 0
files=$(find "$W/job" -type f | wc -l)
[ "$files" = 9 ] || bug "a job got $files of the 9 files; status: $(problems)"
held "the job got all the files"
