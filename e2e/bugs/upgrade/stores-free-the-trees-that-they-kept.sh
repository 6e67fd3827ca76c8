#!/bin/bash
# Shows no known bug. Under c593eaaa the source can't write the copy of its catalog, so the stores keep an evacuated pin's tree. After the upgrade
# they must keep it until the source has its copy, and then free the room. The pin must then outlast both catalogs. The control unblocks the copy first.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../recovery/common.bash"
. "$(dirname "$0")/../pins/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
rescue_site --stores 2 --workers 1 --pin-lifetime 10m
block_the_copy
unblock() { must chattr -i "$FS/.farsnap-data/.farsnap-catalog-0"; }
trees() { compgen -G "$LAB/data/store-*/reserve" >/dev/null; }
fill other && echo pinned >"$DATA/file" && publish 2
must on worker-0 pin job >/dev/null
fill other && echo later >"$DATA/file" && publish 3
must within 90 is source "all(.number != 2)" holds
must within 30 trees

lab kill all
FARSNAP=$NEW
[[ $(on store-0 doctor 2>&1) == *"keeps the pinned trees"* ]] || bug "doctor doesn't mention the trees"
! control || unblock
must lab start all
if ! control; then
	! within 15 eval '! trees' || bug "the stores dropped the trees, though the source has no copy"
	unblock
fi
within 120 eval '! trees' || bug "the stores still keep the trees"
! grep -q reserves "$LAB"/data/store-*/witness.json || bug "the control state still names the stores"

lab kill all
for who in source catalog-0; do must lab wipe $who; done
must lab start all
must view job 0 --pin job
got=$(timeout -s KILL 60 cat "$W/job/file")
[ "$got" = pinned ] || bug "after both catalogs were lost, the job got: ${got:-no answer}"
held "the trees went once the source had its copy, and the pin outlasted both catalogs"
