#!/bin/bash
# Shows no known bug. An earlier release has evacuated one pin, and is killed while it evacuates another. Its site is upgraded by the changelog's
# steps, and after each the daemons that are left must be refused by name. All must then read, and the earlier release must refuse the worker's and the nodes' disks untouched.
#   OLD='COMMIT...'    default: e58bbfc4. Each is built from the checkout's history
#   BUILT=DIR          has farsnap-COMMIT, already built
. "$(dirname "$0")/../lib.sh"
OLD=${OLD:-e58bbfc4}
if [[ $OLD == *' '* ]]; then
	for old in $OLD; do
		OLD=$old FARSNAP=$FARSNAP "$0" | sed "s/^/$old: /"
		case ${PIPESTATUS[0]} in 1) bug "from $old" ;; 2) broken "from $old" ;; esac
	done
	held "nothing was lost"
fi
. "$(dirname "$0")/../operator/common.bash"
FARSNAP_OLD=${BUILT:+$BUILT/farsnap-$OLD}
use_release "$OLD"
EARLIER=$FARSNAP NODES=(c1 c2 c3 s1 s2) LIMIT=120
protocol() { grep -aoE -m1 'farsnap\.v[0-9]+\.Control' "$1" | sort | tail -n 1; }
mixed() { [ "$(protocol "$EARLIER")" != "$(protocol "$TESTED")" ]; }
has_layers() { "$EARLIER" layers --help 2>&1 | grep -q 'layers save\|^ *save '; }
holds() { at source holds --json | jq -r '[.[].number] | join(" ")'; }
released() { local now && now=$(holds) && [ -n "$now" ] && [[ " $now " != *" $1 "* ]]; }
labels() { find "$W/var/s1" -name '*.keep' | wc -l; }
more_labels() { [ "$(labels)" -gt "$1" ]; }
evacuated() { at c1 status --json | jq '.stores.kept_bytes // 0'; }
# new_files NAME: changes every file of `in`, and notes the truth.
new_files() { files "$DATA/in" 60 200000 && sums "$DATA/in" >"$W/$1.sum"; }
# reads PIN DIR: through a new view.
reads() { mount_at view w1 --pin "$1" && [ "$(sums "$W/view/$2")" = "$(cat "$W/${3:-$1}.sum")" ] && at w1 unmount "$W/view"; }
writes() { at w1 run --at "$W/at" --pin halfway --writable="$W/home/$1" --writable-size 64MiB -- sh -ec "cd $W/at/steady; $2"; }
SHOW='find . -type f | sort | xargs sha256sum'
contents() { (cd "$1" && find . | sort && find . -type f -print0 | sort -z | xargs -0 sha256sum) | sha256sum; }

btrfs_source
mkdir "$DATA/in" && apart "$DATA/in" 60
files "$DATA/steady" 20 && sums "$DATA/steady" >"$W/steady.sum" && new_files evacuated
SOURCE_KEYS='hold_budget = "1 MB"' describe "$DATA"
for n in 1 2 3; do node "c$n" "1$n" "$CATALOG"; done
node s1 21 "$STORE" && node s2 22 "$STORE"
printf '[[worker]]\nname = "w1"\ndir = "%s"\n' "$W/var/w1" >>"$W/sites.toml"
! "$EARLIER" pin --help | grep -q -e --share || echo "peer_listen = \"$NET.31:7410\"" >>"$W/sites.toml" # 0.1.0 has neither.
init && deploy source "${NODES[@]}" w1
must at w1 wait >/dev/null
must settle c1
must at w1 pin evacuated >/dev/null
must reads evacuated steady steady
new_files halfway && must snapshot
must within 120 released 1
must at w1 pin halfway >/dev/null
if has_layers; then
	disk "$W/home" 60M
	must at w1 keep --wait steady >/dev/null
	must writes kept "echo more >>f1; rm f2; mkdir new; seq 9999 >new/a; $SHOW" >"$W/kept.saw"
	must fallocate -l 35M "$W/home/filler"
	! writes unsaved "rm f3; head -c 25M /dev/urandom >model; $SHOW" >"$W/unsaved.saw" 2>/dev/null || broken "the copy didn't fail"
	rm "$W/home/filler"
fi
before=$(labels)
signal STOP s2
new_files head && must at source snapshot >/dev/null
must within 120 more_labels "$before"
! released 2 || broken "the evacuation wasn't interrupted"
SIGNAL=KILL stop source "${NODES[@]}"

# upgrade MACHINE...
upgrade() { for m; do [ ! -e "$W/pid/$m" ] || stop "$m"; done && FARSNAP=$TESTED start "$@"; }
# names WORDS COMMAND...: a line of its output has those, and speaks of the protocol.
names() { "${@:2}" 2>&1 | grep -i -e protocol -e release | grep -m1 -e "$1" >"$W/said"; }
if mixed; then
	upgrade source && start "${NODES[@]}"
	FARSNAP=$TESTED within 60 names . at source status || bug "the source doesn't say why it refuses the nodes: $(FARSNAP=$TESTED at source status 2>&1)"
	echo "the new source: $(cat "$W/said")"
	! FARSNAP=$TESTED released 2 || bug "the source has released a hold on the word of an earlier release"
	upgrade c1 c2 s1
	for old in c3 s2; do
		FARSNAP=$TESTED within 90 names "$old" at c1 status || bug "status doesn't name the release of $old: $(FARSNAP=$TESTED at c1 status 2>&1)"
		echo "a new node: $(cat "$W/said")"
	done
	upgrade c3 s2
	LIMIT=40 names . at w1 run --at "$W/at" -- echo "it ran" || bug "an earlier agent's job isn't told why it can't start"
	echo "an earlier worker: $(cat "$W/said")"
else
	upgrade source "${NODES[@]}"
fi
upgrade w1
FARSNAP=$TESTED

within 180 released 2 || bug "the evacuation doesn't go on: $(problems c1)"
if has_layers; then
	at w1 layers save "$(at w1 layers --json | jq -r '.[0].id')" >"$W/why" 2>&1 || bug "the unsaved layer can't be saved: $(cat "$W/why")"
	for dir in kept unsaved; do writes $dir "$SHOW" | cmp -s - "$W/$dir.saw" || bug "the $dir directory isn't as its job left it"; done
	[ "$(at c1 keep --list --json | jq '.rules | length')" = 1 ] || bug "the rule is gone"
fi
within 120 well c1 || bug "status has: $(problems c1)"
stop source w1 && start w1
for pin in evacuated halfway; do reads $pin in || bug "with the source down, the pin $pin doesn't read"; done
reads halfway steady steady || bug "with the source down, hydrated files don't read"
start source
at w1 wait >/dev/null && reads head in || bug "the head doesn't read"

must mount_at lasting w1 --pin head
stop w1
before=$(cat "$W"/var/w1/views/*.json)
LIMIT=20 FARSNAP=$EARLIER names 'run the release that wrote it' at w1 agent || bug "the earlier agent doesn't refuse the record of a view"
[ "$(cat "$W"/var/w1/views/*.json)" = "$before" ] || bug "the earlier agent has changed the record of a view"
start w1
[ "$(sums "$W/lasting/in")" = "$(cat "$W/head.sum")" ] || bug "a mount doesn't outlast the start of an earlier agent"
must at w1 unmount "$W/lasting"

stop "${NODES[@]}"
for m in c1 s1; do
	[ $m = c1 ] || mixed || continue # Its store has this release's format.
	before=$(contents "$W/var/$m")
	LIMIT=20 FARSNAP=$EARLIER names 'run the release that wrote it' at $m node || bug "the earlier release doesn't refuse the disk of $m"
	[ "$(contents "$W/var/$m")" = "$before" ] || bug "the earlier release has changed the disk of $m, which it refuses"
done
start "${NODES[@]}"
for pin in evacuated halfway head; do must at w1 unpin $pin >/dev/null; done
within 150 eval '[ "$(evacuated)" = 0 ]' || bug "the stores keep $(evacuated) bytes for no pin"
held "both pins read, their room was freed, and each release refused the other"
