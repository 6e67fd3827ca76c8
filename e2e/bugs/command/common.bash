# shellcheck shell=bash
# A lab whose source has the command driver, with a program that can be made to lie. Source it after ../lib.sh.
# shellcheck source=e2e/bugs/source-answers/common.bash
. "$(dirname "$0")/../source-answers/common.bash"
snapshots_source

# command_up AUDIT-INTERVAL [LAB FLAGS]
command_up() {
	cat >"$W/program" <<-END
		#!/bin/bash
		honest() { $PWD/deploy/command/btrfs-snapshots $DATA $SNAPS "\$@"; }
		eval "\$(cat $W/lie-"\$1" 2>/dev/null || echo 'honest "\$@"')"
	END
	must chmod +x "$W/program"
	mkdir "$W/copy"
	small_up --source "btrfs:$DATA" "${@:2}"
	lab kill all
	rm -rf "$LAB"/data/*/*
	sed -i -e '/^ *snapshots =/d; /^ *catalog_copy =/d' -e "s|^\[source\]|&\ncatalog_copy = '$W/copy'|" -e 's/subvolume =/tree =/' \
		-e "s|\[source.btrfs\]|[source.command]\nprogram = ['$W/program']\naudit_interval = '$1'|" "$LAB/source.toml"
	must lab start all
	must try_snap
	[ -n "$(ls "$SNAPS")" ] || broken "the program took no snapshot"
}
# lie VERB SCRIPT: the script answers from now on. In it, `honest "$@"` is the real program.
lie() { echo "$2" >"$W/next-lie" && mv "$W/next-lie" "$W/lie-$1"; }
be_honest() { rm -f "$W"/lie-*; }
# omit: publishes a snapshot whose list of changes is empty.
omit() {
	lie changes "printf 'end 0\0'"
	must try_snap
	be_honest
}
complains() { problems "${2:-source}" | grep -q "$1"; }
fails() { says "$1" | grep -q 'Input/output error'; }
shows() { [ "$(newest "$1")" = "$2" ]; }
scanned() { on source status --json | jq '[.. | .files_scanned? // empty] | add'; }
