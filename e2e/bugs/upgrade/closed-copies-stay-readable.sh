#!/bin/bash
# Release c593eaaa has adopted a copy from a folder that only root may enter, with a mount in it. The site makes no other copy, so
# after the upgrade every user still reads it, and the mount point stays empty. The control sets ignore_folder_mode at once.
#   FARSNAP_LAST=PATH   that release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source-answers/common.bash"
NEW=$FARSNAP FARSNAP=${FARSNAP_LAST:-$W/old/farsnap}
[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive c593eaaa | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build c593eaaa"
copies_source
chmod 700 "$COPIES"
mkdir "$DATA/point" && echo secret >"$DATA/file"
must cp -a "$DATA" "$COPIES/.new"
must mount -t tmpfs tmpfs "$COPIES/.new/point"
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
told=$(on source doctor 2>&1 | grep -cE 'ignore_folder_mode|\(1: "point"\)')
if ! control; then
	restart all
	within 30 user_gets "permission denied" || bug "after the upgrade, uid 65534 still reads the copy"
fi
sed -i '/^ *\[source.directory\]/a ignore_folder_mode = true' "$LAB/source.toml"
restart all
within 30 user_gets secret || bug "ignore_folder_mode admits nobody: $(problems)"
has_gap() { [[ $(newest point/file) = *Input/output* ]]; }
within 30 has_gap || bug "the mount point gives: $(newest point/file)"
number() { try_snap && on source holds --json | jq '[.[].number] | max'; }
before=$(number) || broken "snapshot"
restart source
[ "$(number)" = "$before" ] || bug "a plain restart adopted the copy again"
[ "$told" = 2 ] || bug "doctor didn't name the folder and the mount before the restart"
held "the copy was adopted again, once for each change of the rules"
