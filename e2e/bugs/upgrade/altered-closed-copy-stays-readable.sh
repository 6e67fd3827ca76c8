#!/bin/bash
# Release c593eaaa has adopted a copy from a folder that only root may enter, and the copy has been altered since. It can't be
# walked again, so after the upgrade every user still reads it. The control alters nothing.
#   FARSNAP_LAST=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_LAST:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
copies_source
chmod 700 "$COPIES"
mkdir "$DATA/dir" && echo first >"$DATA/dir/edited" && echo secret >"$DATA/file"
must cp -a "$DATA" "$COPIES/.new"
sleep 0.05
must mv "$COPIES/.new" "$COPIES/1"
must "$FARSNAP" lab up "$LAB" --interval 24h --store-capacity 1GB --source "directory:$COPIES/*" --catalogs 1 --stores 2 --workers 1 --rtt 2ms >/dev/null
chmod o+x "$LAB" "$LAB/run" && chmod o+r "$LAB/worker-0.toml"
user_gets() {
	install -m 755 "$FARSNAP" "$W/program"
	(cd / && FARSNAP_CONFIG=$LAB/worker-0.toml timeout -k 5 30 setpriv --reuid 65534 --regid 65534 --clear-groups "$W/program" run --at "$W/at" -- cat "$W/at/file") 2>&1 | grep -q "$1"
}
restart() { must lab kill "$1" && must lab start "$1"; }
must user_gets secret

FARSNAP=$NEW
state_keeping "$LAB/source.toml"
control || { echo altered >"$COPIES/1/dir/edited" && touch "$COPIES/1/dir/added" "$COPIES/1/added"; }
restart all
within 30 user_gets "permission denied" || bug "after the upgrade, uid 65534 still reads the copy"
[ "$(newest file)" = secret ] || bug "root reads: $(newest file)"
[ "$(newest dir/edited)" != altered ] && [[ $(newest dir/added) = *"No such file"* ]] || bug "a view shows what was altered"
chmod 755 "$COPIES"
restart source
admitted() { try_snap; user_gets secret; }
within 30 admitted || bug "opening the folder admits nobody: $(problems)"
held "the folder guards the copy, which shows as it was adopted"
