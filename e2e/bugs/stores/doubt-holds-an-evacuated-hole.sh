#!/bin/bash
# After a restore, the source keeps all its holds for a pin lifetime. It is killed between adopting a snapshot and listing it, so it has
# a hold that its catalog lacks, and calls no version gone. No store then asks another for an evacuated file's map, and reads of its holes wait.
# In the control it is killed while idle.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/health.bash"
btrfs_source 600M
must python3 - "$DATA/sparse" <<'PY'
import os, sys
with open(sys.argv[1], "wb") as f:
    for mib in range(1500):
        f.seek(mib << 20)
        f.write(os.urandom(100))
PY
has_hold() { on source holds --json | jq -e "any(.number == $1)" >/dev/null; }
mkdir "$FS/snapshots"
take() { must btrfs -q subvolume snapshot -r "$DATA" "$FS/snapshots/$1"; }
take 1
up --source "directory:$FS/snapshots/*" --catalogs 1 --stores 4 --workers 1 --rtt 1ms --hold-budget 1MB
must view job 0 --pin job
head -c 8M /dev/urandom >"$DATA/sparse" && take 2 && must snap >/dev/null
must within 25 eval '! has_hold 1'
must btrfs -q subvolume delete "$FS/snapshots/1"

touch "$DATA/3" && take 3
if ! control; then
	id=$(pid source) state=$LAB/data/source/driver/directory.json
	must within 10 jq -e '.. | .holds? | length == 1 | select(.)' "$state" >/dev/null
	# The source pauses each time that it has written its holds down.
	background strace -f -qq -o /dev/null -p "$id" -P "$state" -e trace=/rename -e signal=none -e inject=/rename:delay_exit=1s
	traced() { ! grep -qs '^TracerPid:.0$' "/proc/$id"/task/*/status; }
	must within 10 traced
	background on source snapshot >/dev/null 2>&1
	must timeout 60 python3 -c '
import os, re, sys
while len(re.findall(r"ready.: ?true", open(sys.argv[1]).read())) < 2: pass
os.kill(int(sys.argv[2]), 9)' "$state" "$id"
fi
each kill source catalog-0
for who in source catalog-0; do must cp -a "$LAB/data/$who" "$W/$who"; done
touch "$DATA/4" && take 4 # The source would otherwise list the third after all.
each start source catalog-0
must within 30 snap >/dev/null && sleep 3
touch "$DATA/5" && take 5 && must snap >/dev/null && sleep 3
each kill source catalog-0
for who in source catalog-0; do rm -r "${LAB:?}/data/$who" && must mv "$W/$who" "$LAB/data/$who"; done
each start source catalog-0
must on worker-0 run --at "$W/at" -- true
control || must has_hold 0

timeout -s KILL 20 python3 - "$W/job/sparse" <<'PY' || bug "the holes weren't read in 20 s"
import os, sys
view = os.open(sys.argv[1], os.O_RDONLY)
for mib in range(0, 1499, 17):
    assert os.pread(view, 4096, (mib << 20) + (1 << 19)) == bytes(4096)
PY
held "the holes were read"
