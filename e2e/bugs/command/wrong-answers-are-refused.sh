#!/bin/bash
# The program lies in each way that can be seen at once. Nothing wrong may be published, and no hold may be lost.
# shellcheck disable=SC2016 # The program expands the lies.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
mkdir -p "$DATA/a/b" "$DATA/c/d"
echo 1 >"$DATA/a/b/version"
for n in 1 2 3; do echo "old $n" >"$DATA/cold$n"; done
command_up 24h
must view job 0
first=$(echo "$SNAPS"/* | tr ' ' '\n' | tail -n 1) scans=$(scanned)
echo 2 | tee "$DATA/a/b/version" "$DATA"/cold? >/dev/null

# refused VERB SCRIPT WORDS
refused() {
	lie "$1" "$2"
	! try_snap || bug "a snapshot was published though $1 ran: $2"
	[[ $SAID == *"$3"* ]] || bug "after '$2', the source said: $SAID"
	complains "can't take a snapshot" || bug "after '$2', the status is: $(problems)"
	shows a/b/version 1 || bug "after '$2', a new job read: $(newest a/b/version)"
	be_honest
}
refused changes true 'cut short'
refused changes 'honest "$@" | head -zn -1' 'cut short'
refused changes 'honest "$@" | tail -zn +2' 'cut short'
refused changes 'honest "$@"; exit 1' 'exit status 1'
refused changes 'honest "$@"; kill -9 $$' killed
refused changes "printf 'path ../x\0end 1\0'" 'within the snapshot'
refused changes 'echo path a; echo end 1' 'end each record with a NUL'
refused take "printf 'end 0\0'" "doesn't list"
refused take "mkdir $SNAPS/\$2; printf 'end 0\0'" "isn't a snapshot of the tree"
refused take "ln -s $DATA $SNAPS/\$2; echo 'rm $SNAPS/\$2' >$W/lie-release; printf 'end 0\0'" "snapshot's name"
refused list "honest list | sed -z 's| /.*| $first|'" "snapshot's name"
find "$SNAPS" -maxdepth 1 \( -type l -o -empty \) -delete

lie list "printf 'end 0\0'"
lab kill source
must lab start source
[ "$(says "$W/job/cold1")" = "old 1" ] || bug "an empty list lost a hold: $(says "$W/job/cold1")"
be_honest

lie release "printf 'end 0\0'"
must try_snap
must try_snap
within 30 complains 'still there' || bug "a release that did nothing went unseen: $(problems)"
be_honest
within 60 complains '^none$' || bug "the status stays: $(problems)"
shows a/b/version 2 && [ "$(scanned)" = 0 ] && [ "$scans" -gt 0 ] || bug "an honest list didn't do: $(scanned) files were scanned"

lab kill source
rm -rf "${LAB:?}"/data/source/*
must lab start source
within 60 try_snap || bug "no snapshot after the loss of source.dir: $SAID"
[ "$(says "$W/job/cold2") $(scanned)" = "old 2 0" ] || bug "after the loss of source.dir: $(says "$W/job/cold2"), and $(scanned) files scanned"

echo 3 >"$DATA/a/b/version"
lie changes 'exit 3'
must try_snap
shows a/b/version 3 && [ "$(scanned)" = 0 ] || bug "no walk followed a list that couldn't be vouched for"

ln "$DATA/a/b/version" "$DATA/c/d/link"
lie changes "printf 'path a/b/version\0end 1\0'"
must try_snap
shows c/d/link 3 && complains 'to the names of' || bug "an omitted hard link went unseen: $(problems)"

touch -r "$DATA/a/b/version" "$W/times"
echo 4 >"$DATA/a/b/version"
touch -r "$W/times" "$DATA/a/b/version"
lie changes "printf 'same-bytes path a/b/version\0end 1\0'"
must try_snap
shows a/b/version 4 && complains 'to the bytes of' || bug "a false same-bytes went unseen: $(problems)"
[ "$(says "$W/job/cold3")" = "old 3" ] || bug "the first job read: $(says "$W/job/cold3")"
held "each lie was caught, and the first job kept its files"
