#!/bin/bash
# A snapshot is offered only once it is held (SRC1, DIR10, TEAM5). The taker adopts a copy, and dies before the reader or the destination
# has it. The next taker releases that as a stray, then finds it in the catalog's copy, and holds it again. That command fails for a while,
# as behind an ssh that is down. The source offers the snapshot all the same. In the control the command works.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
with_hold_commands "$COPIES/1001"
sed -i '1r /dev/stdin' "$W/mark" <<-END
	[ "\$1 \${2##*/}" != "hold 1002" ] || [ ! -e $W/refuse ] || { echo "failed hold \${2##*/}" >>$W/commands; exit 255; }
END
must within 30 all_have 1
lab kill reader-0
must lab link cut >/dev/null
fill "$DATA/file" && publish 1002
must on source snapshot >/dev/null
lab kill source
must lab link heal >/dev/null
must lab start reader-0
: >"$W/commands"
control || touch "$W/refuse"
# The catalog's copy is slow to open, by up to 8 s. That decides a race which load decides too.
cat >"$W/lease.py" <<-'END'
	import fcntl, os, signal, sys, time
	signal.signal(signal.SIGIO, signal.SIG_IGN)
	fcntl.fcntl(os.open(sys.argv[1], os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
	open(sys.argv[2] + "/leased", "w").close()
	end = time.time() + 8
	while time.time() < end and "release 1002" not in open(sys.argv[2] + "/commands").read():
	    time.sleep(0.1)
END
background python3 "$W/lease.py" "$LAB"/data/catalog-copy/.farsnap-copy-*/.farsnap-catalog.json "$W"
must within 10 test -e "$W/leased"
must on reader-0 handover >/dev/null
must within 60 head_is 2
must view job 0

fill "$DATA/file" && publish 1003
rm -f "$W/refuse"
must on reader-0 snapshot --wait >/dev/null
within 15 site_holds "$COPIES/1002" || rm -rf "${COPIES:?}/1002"
reads "$W/job/file" "$W/truth/1002/file" || bug "the new taker ran [$(commands)], the site pruned the job's copy, and the job got: $WHY"
held "the job's copy is held, after [$(commands)]"
