# shellcheck shell=bash
# Sites set up as docs/deployment.md says, with `farsnap init`, on loopback addresses of their own.
# Each machine has its files in $W/etc/NAME and its data in $W/var/NAME.
NET=127.$((RANDOM % 100 + 130)).$((RANDOM % 250 + 1))
mkdir -p "$W/etc" "$W/var" "$W/log" "$W/pid"

# describe SUBVOLUME [DESTINATION KEYS] begins sites.toml. The others add to it.
describe() {
	cat >"$W/sites.toml" <<-END
		[source]
		address = "$NET.1"
		dir = "$W/var/source"
		interval = "24h"
		${SOURCE_KEYS:-}
		[source.btrfs]
		subvolume = "$1"
		[destination]
		look_ahead = false
		${2:-}
	END
}
# describe_copies DIR: that, for a `directory` source that follows the copies in DIR.
describe_copies() { describe '' && must sed -i "s|source.btrfs|source.directory|; s|^subvolume = .*|follow = '$1/*'|" "$W/sites.toml" && { [ "$FARSNAP" != "$TESTED" ] || state_keeping "$W/sites.toml"; }; }
CATALOG='catalog = true' STORE='store = "1 GB"' BOTH=$CATALOG$'\n'$STORE
# node NAME LAST-PART-OF-ADDRESS ROLES [DIRECTORY'S NAME]
node() { printf '[[node]]\nname = "%s"\naddress = "%s"\ndir = "%s"\n%s\n' "$1" "$NET.$2" "$W/var/${4:-$1}" "$3" >>"$W/sites.toml"; }
worker() { printf '[[worker]]\nname = "%s"\ndir = "%s"\npeer_listen = "off"\n' "$1" "$W/var/$1" >>"$W/sites.toml"; }
init() { must "$FARSNAP" init "$W/sites.toml" --dir "${DEPLOYMENT:-$W/deployment}" "$@" >/dev/null; }
cert() { "$FARSNAP" cert "$@" --dir "${DEPLOYMENT:-$W/deployment}"; }

# copy MACHINE...: gives each its files from `init`.
copy() { for m; do mkdir -p "$W/etc/$m" && must cp -p "${DEPLOYMENT:-$W/deployment}/machines/$m"/* "$W/etc/$m/"; done; }
# start MACHINE...: a name that begins with "source" or "w" is a source or a worker, and the rest are nodes.
start() {
	local m verb
	for m; do
		case $m in source*) verb=source ;; w*) verb=agent ;; *) verb=node ;; esac
		FARSNAP_CONFIG=$W/etc/$m/farsnap.toml "$FARSNAP" $verb >>"$W/log/$m.log" 2>&1 </dev/null &
		echo $! >"$W/pid/$m"
		disown
		[ $verb != agent ] || within 10 agent_up "$m" || broken "the agent of $m didn't start"
	done
}
agent_up() { ss -xlpH | grep -q "agent\.sock.*pid=$(cat "$W/pid/$1"),"; }
# signal NAME MACHINE: spares a process that has only taken over its id.
signal() {
	local id
	id=$(cat "$W/pid/$2")
	! grep -qaF "$W/" "/proc/$id/cmdline" "/proc/$id/environ" 2>/dev/null || kill "-$1" "$id" 2>/dev/null
}
# stop MACHINE...: SIGTERM, or $SIGNAL.
stop() {
	local m
	for m; do signal "${SIGNAL:-TERM}" "$m"; done
	for m; do within 20 gone "$(cat "$W/pid/$m")" || signal KILL "$m"; rm -f "$W/pid/$m"; done
}
deploy() { copy "$@" && start "$@"; }
# at MACHINE VERB...: runs farsnap with that machine's config.
at() { FARSNAP_CONFIG=$W/etc/$1/farsnap.toml timeout -k 5 "${LIMIT:-60}" "$FARSNAP" "${@:2}"; }
snapshot() { at source snapshot --wait >/dev/null; }
# mount_at NAME WORKER [FLAGS]: mounts a view at $W/NAME.
mount_at() { mkdir -p "$W/$1" && at "$2" mount "$W/$1" "${@:3}" >/dev/null; }
problems() { at "$1" status --json | jq -r '.problems[] | .what + " (" + .remedy + ")"'; }
well() { [ "$(at "$1" status --json | jq '.problems == [] and all(.nodes[]; .state != "copying")')" = true ]; }
# sums DIR: a checksum of all names and contents.
sums() { timeout -s KILL "${LIMIT:-20}" sh -c 'cd "$1" && find . -type f -print0 | sort -z | xargs -0 sha256sum' sh "$1" 2>&1 | sha256sum | cut -c1-16; }
files() { mkdir -p "$1" && for i in $(seq "$2"); do head -c "${3:-5000}" /dev/urandom >"$1/f$i"; done; }

# trial [DESTINATION KEYS]: a first set-up on $FS/trial, with a catalog node, a store and two workers.
trial() {
	btrfs_source
	must btrfs -q subvolume create "$FS/trial"
	echo trial >"$FS/trial/which" && echo real >"$DATA/which" && files "$DATA/d" 20
	layout() { describe "$@" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && worker w1 && worker w2; }
	KEYS=${1:-}
	layout "$FS/trial" "$KEYS" && init && deploy source c1 s1 w2
	must at w2 wait >/dev/null
}
# describe_again MACHINE...: stops the trial, empties the directories of the source, c1 and those machines, and describes $DATA.
describe_again() {
	local m
	stop source c1 s1
	for m in source c1 "$@"; do rm -rf "${W:?}/var/$m"; done
	layout "$DATA" "$KEYS" && init --overwrite
}
# set_up_again MACHINE...: that, and the real set-up. The store starts once the first snapshot is there.
set_up_again() {
	describe_again "$@" && deploy source c1 w1
	has_head() { at w1 status --json 2>/dev/null | jq -e '.head.number >= 1' | grep -qx true; } # `wait` would need a store.
	must within 60 has_head
	deploy s1
}

# use_old: from now on $FARSNAP is release 0.1.0, which is $FARSNAP_OLD or is built from the checkout's history. use_new undoes that.
use_old() {
	NEW=$FARSNAP FARSNAP=${FARSNAP_OLD:-$W/old/farsnap}
	[ -x "$FARSNAP" ] || { mkdir "$W/old" && git archive 0640bcf | tar -x -C "$W/old" && go build -C "$W/old" -o farsnap ./cmd/farsnap; } || broken "build 0.1.0"
	worker() { printf '[[worker]]\nname = "%s"\ndir = "%s"\n' "$1" "$W/var/$1" >>"$W/sites.toml"; }
}
use_new() { FARSNAP=$NEW && state_keeping "$W/sites.toml" "$W"/etc/source*/farsnap.toml; }

stop_site() {
	local m target
	for target in $(findmnt -rn -t fuse.farsnap,fuse -o TARGET | grep "^$W/"); do umount -f "$target" || umount -l "$target"; done
	for m in $(ls "$W/pid"); do signal CONT "$m"; done
	for m in "$W"/etc/w*; do LIMIT=10 at "${m##*/}" agent --stop; done
	# shellcheck disable=SC2046
	SIGNAL=KILL stop $(ls "$W/pid")
	[ -z "${KEEP_LOGS:-}" ] || { mkdir -p "$KEEP_LOGS" && cp -r "$W/log/." "$KEEP_LOGS"; }
}
on_exit stop_site
