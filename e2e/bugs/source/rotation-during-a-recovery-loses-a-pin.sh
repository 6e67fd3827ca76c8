#!/bin/bash
# Losing `source.dir` costs no pin its snapshot, and a hold follows a rotated copy (SRC3, DIR8, DIR10, PIN1). The source walks each held copy again, and the
# site's names rotate during that walk. It then takes the job's copy, which is whole and held, for changed, and gives it up for good.
# In the control the names rotate after the walk.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../source-machines/rotation.bash"
copies_source
mkdir "$DATA/many" && (cd "$DATA/many" && seq 20000 | xargs touch)
rotate && cp "$DATA/file" "$W/truth/file" && rm -r "${DATA:?}/many"
small_up --source "directory:$COPIES/hourly.*"
with_hold_commands "$COPIES/hourly.0"
must view job 0
rotate && must snap >/dev/null
must within 30 holds_are "1 2"

must lab wipe source
# Stops the source once it is in the large directory.
python3 - "$LAB/run/source.pid" "$COPIES/hourly.1/many" "$W/caught" <<-'END' &
	import os, signal, sys, time
	end = time.time() + 60
	while time.time() < end:
	    try:
	        pid = int(open(sys.argv[1]).read().split()[0])
	        if any(os.readlink(f"/proc/{pid}/fd/{fd}") == sys.argv[2] for fd in os.listdir(f"/proc/{pid}/fd")):
	            os.kill(pid, signal.SIGSTOP)
	            open(sys.argv[3], "w").close()
	            break
	    except (OSError, IndexError):
	        pass
END
background lab start source
must within 60 test -e "$W/caught"
! control || { lab resume source && must snap >/dev/null; }
rotate
lab resume source
must snap >/dev/null
must cmp "$COPIES/hourly.2/file" "$W/truth/file"
reads "$W/job/file" "$W/truth/file" 30 || bug "the job's copy is whole at hourly.2, and the job got: $WHY. The source holds $(holds), and status has [$(problems)]"
held "the job read its file"
