# shellcheck shell=bash
# Helpers of the scripts in this folder. Source it after ../lib.sh.

small_up() { up --catalogs 1 --stores 2 --workers 1 --rtt 5ms "$@"; }
# fill FILE [SIZE]: new random contents.
fill() { head -c "${2:-300K}" /dev/urandom >"$1"; }
# reads FILE ORIGINAL [SECONDS]: succeeds if FILE reads as ORIGINAL. $WHY says why not.
reads() {
	WHY=$(timeout -k 2 "${3:-40}" cmp "$1" "$2" 2>&1) && return
	WHY=${WHY:-no answer in ${3:-40} s} WHY=${WHY//$W\//}
	return 1
}
# holds: the numbers of the snapshots that the source holds, such as "1 3".
holds() { on source holds --json | jq -r '[.[].number] | join(" ")'; }
is_held() { [[ " $(holds) " == *" $1 "* ]]; }
is_released() { local now; now=$(holds) && [[ -n $now && " $now " != *" $1 "* ]]; }
head_number() { on "${1:-worker-0}" status --json | jq -r '.head.number // 0'; }
head_is() { [ "$(head_number "${2:-}")" -ge "$1" ] 2>/dev/null; }
problems() { on "${1:-source}" status --json | jq -r '[.problems[].what] | join("; ")' | sed "s|$W/||g"; }

# copies_source [SIZE]: a live tree at $DATA, and a place for its copies at $COPIES, on an ext4 of its own at $FS if SIZE is given.
copies_source() {
	FS=$W/fs DATA=$W/data COPIES=$W/fs/copies
	[ -z "${1:-}" ] || disk "$FS" "$1"
	mkdir -p "$DATA" "$COPIES"
}
# publish NAME: makes a plain copy as drivers.md says, and keeps the truth in $W/truth/NAME.
publish() {
	mkdir -p "$W/truth"
	must cp -a "$DATA" "$W/truth/$1"
	must cp -a "$DATA" "$COPIES/.new"
	finish "$COPIES/.new" "$COPIES/$1"
}
# with_hold_commands: restarts the source with hold and release commands, which keep marks in $W/marks.
# The newest copy is marked, since the source adopted it before it had them.
with_hold_commands() {
	mkdir -p "$W/marks"
	printf '#!/bin/sh\necho "$1 ${2##*/}" >>%s/commands\nif [ "$1" = hold ]; then touch %s/marks/"${2##*/}"; else rm -f %s/marks/"${2##*/}"; fi\n' "$W" "$W" "$W" >"$W/mark"
	chmod +x "$W/mark"
	"$W/mark" hold "$(ls -d "$COPIES"/* | tail -n 1)"
	lab kill source
	sed -i "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']" "$LAB/source.toml"
	must lab start source
}
# prune: the site's tool. It deletes each copy that is neither held nor the newest.
prune() {
	local name
	for name in $(ls "$COPIES" | head -n -1); do [ -e "$W/marks/$name" ] || rm -rf "${COPIES:?}/$name"; done
}
# remount: mounts $FS again, after umount.
remount() { must mount -o loop "$FS.img" "$FS"; }

# second_site NAME: starts another destination of the lab's source, as catalog-b, store-b and worker-b.
# Its machines use the first site's node names and certificates. With an empty NAME it keeps the default destination.name.
second_site() {
	local host first who port edit=()
	host=$(jq -r .state.Host "$LAB/lab.json") first=$(jq -r .state.FirstPort "$LAB/lab.json")
	for port in $(seq $((first + 10)) $((first + 39))); do edit+=(-e "s/$host:$port'/$host:$((port + 100))'/g"); done
	for who in catalog store worker; do
		sed "${edit[@]}" -e '/^\[status\]/,$d' -e "/^dir\|^socket/ s/$who-0/$who-b/" "$LAB/$who-0.toml" >"$LAB/$who-b.toml"
		! knows_one_copy || sed -i -e '/^accept_one_copy/d' -e '/^\[destination\]/a accept_one_copy = true' "$LAB/$who-b.toml" # It has one store.
		[ -z "$1" ] || sed -i "/^\[destination\]/a name = '$1'" "$LAB/$who-b.toml"
	done
	start_b catalog-b node
	start_b store-b node
	start_b worker-b agent
	on_exit "kill -9 \$(pid worker-b); on worker-b agent --stop"
}
start_b() {
	background "$FARSNAP" "$2" --config "$LAB/$1.toml" >>"$LAB/logs/$1.log" 2>&1
	echo $! "$(cut -d' ' -f22 /proc/$!/stat)" >"$LAB/run/$1.pid"
	disown
}

# fill_disk DIR: leaves no block free there. Small files take those that a large one leaves.
fill_disk() {
	local i
	cat /dev/zero >"$1/filler"
	sync -f "$1"
	for i in $(seq 5000); do head -c 1K /dev/zero >"$1/filler$i" || break; done
} 2>/dev/null

# read_only_copies shows $COPIES at $W/read-only, where a source has no second place for its state. A lab then sets
# catalog_copy, and so does `describe`. Whichever source runs must be refused without it, or no verdict is HELD.
read_only_copies() {
	must mkdir "$W/read-only" "$W/kept"
	must mount -o bind,ro "$COPIES" "$W/read-only"
	on_exit "umount -l $W/read-only"
	# shellcheck disable=SC2034 # describe reads it.
	SOURCE_KEYS="catalog_copy = '$W/kept'"
	# shellcheck disable=SC2317 # The script calls it.
	held() { needs_catalog_copy && verdict 0 "HELD: $*"; }
}

# needs_catalog_copy: `doctor` must fail the source's config without that key, and a source must refuse to start with it.
needs_catalog_copy() {
	local config=$LAB/source.toml verb said
	[ -e "$config" ] || config=$W/etc/source/farsnap.toml
	sed -e '/^ *catalog_copy/d' -e '/^\[status\]/,$d' -e "s|^ *dir = .*|dir = '$W/refused'|" \
		-e "s/^ *listen = .*/listen = '127.129.$((RANDOM % 250)).$((RANDOM % 250 + 1)):7400'/" "$config" >"$config-bare"
	for verb in doctor source; do
		said=$(timeout 30 "$FARSNAP" $verb --config "$config-bare" 2>&1)
		[[ $? = 1 && $said == *"no second place"*"set source.catalog_copy"* ]] || bug "\`$verb\` accepted a source with no second place: ${said##*$'\n'}"
	done
}

# upgrade_with_a_place: use_new, with the upgrade's step for a source that has no second place.
upgrade_with_a_place() { use_new && must sed -i "/^\[source\]/a $SOURCE_KEYS" "$W/etc/source/farsnap.toml"; }

# set_catalog_copy restarts a `directory` source with $W/kept as that place, by the key's older spelling.
set_catalog_copy() {
	must mkdir -p "$W/kept"
	must lab kill source
	[ ! -d "$LAB/data/catalog-copy" ] || must mv "$LAB"/data/catalog-copy/.farsnap-copy-* "$W/kept"
	sed -i -e '/^catalog_copy/d' -e "/^\[source.directory\]/a catalog_copy = '$W/kept'" "$LAB/source.toml"
	must lab start source
}
