#!/bin/bash
# Directory driver on plain copies. A tree with subdirectories is copied by `rsync -a` and published, as drivers.md says. Another is
# copied in place: status must name it, and its remedy must work. This is the rest of whole-rsync-copy-is-never-adopted. DIR4, TREE14.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
for dir in "$DATA"/set-{1..20}; do
	mkdir "$dir"
	for n in {1..20}; do head -c 50K /dev/urandom >"$dir/$n"; done
done
echo 1 >"$DATA/version"
publish 1
small_up --source "directory:$COPIES/*"

copy() { if control; then must cp -a "$DATA" "$1"; else must rsync -a "$DATA/" "$1"; fi; }
echo 2 >"$DATA/version"
copy "$COPIES/.new" && finish "$COPIES/.new" "$COPIES/2"
try_snap
[ "$(newest version)" = 2 ] || bug "new jobs don't see the published copy; status: $(problems)"

echo 3 >"$DATA/version"
copy "$COPIES/3"
try_snap
[[ $(newest version) = 3 || $(problems) == *copies/3* ]] || bug "the copy made in place is passed over, and status says: $(problems)"
seal "$COPIES/3"
try_snap
[[ $(newest version) = 3 && $(problems) = none ]] || bug "the remedy didn't work; status: $(problems)"
held "both copies were adopted"
