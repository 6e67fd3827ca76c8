#!/bin/bash
# A site of c593eaaa follows renamed copies, with no hold command. `doctor` must name both steps of the upgrade. After them a job
# must read its old copy, and a copy made by the old recipe must be named, and adopted once published. The control makes that by the new one.
#   FARSNAP_OLD=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
copies_source
renamed() { echo "$1" >"$DATA/version" && must cp -a "$DATA" "$COPIES/.new" && sleep 0.1 && must mv "$COPIES/.new" "$COPIES/$1"; }
renamed 0 && renamed 1
small_up --source "directory:$COPIES/*"
must on worker-0 pin job >/dev/null
renamed 2
must try_snap

FARSNAP=$TESTED
said=$(on source doctor 2>&1)
[[ $said == *kept_for* && $said == *"farsnap publish $COPIES/2"* ]] || bug "doctor said: $said"
lab kill all
state_keeping "$LAB/source.toml"
if control; then echo 3 >"$DATA/version" && publish 3; else renamed 3; fi
must lab start all
must view job 0 --pin job
got=$(says "$W/job/version")
[ "$got" = 1 ] || bug "the job got: ${got:-no answer}; status: $(problems)"
if ! control; then
	! try_snap && [[ $SAID == *copies/3* && $(problems) == *copies/3* && $(newest version) = 2 ]] || bug "of the unpublished copy, snapshot said: $SAID"
	seal "$COPIES/3"
fi
try_snap && [ "$(newest version)" = 3 ] || bug "the published copy isn't adopted: $SAID"
held "the old copies stayed readable, and the new one was adopted once published"
