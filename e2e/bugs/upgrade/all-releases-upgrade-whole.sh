#!/bin/bash
# Shows no known bug. It is site-upgrades-whole.sh for six earlier commits, with the changelog's order of restarts, and with
# rules of keep, reading lists, a disk cache, a kept directory, and an unsaved and a running layer, where the commit has those.
#   OLD='COMMIT...'    default: e58bbfc4 84d9a039 ca881442 c593eaaa d25255d 0640bcf. Each is built from the checkout's history
#   BUILT=DIR          has farsnap-COMMIT, already built
#   DRIVER='NAME...'   default: btrfs directory. Or directory on plain copies (copies), or with its first hold command at the upgrade (late-hold)
#   CONTROL=1          takes the same steps, but stays on the earlier commit
. "$(dirname "$0")/../lib.sh"
OLD=${OLD:-e58bbfc4 84d9a039 ca881442 c593eaaa d25255d 0640bcf} DRIVER=${DRIVER:-btrfs directory}
if [[ $OLD$DRIVER == *' '* ]]; then
	for old in $OLD; do
		for driver in $DRIVER; do
			env OLD="$old" DRIVER="$driver" FARSNAP="$FARSNAP" KEEP_LOGS="${KEEP_LOGS:+$KEEP_LOGS/$old-$driver}" "$0" | sed "s/^/$old on $driver: /" | tee -a "$W/output"
		done
	done
	! grep -q ': BUG: ' "$W/output" || bug "see above"
	! grep -q ': SET-UP FAILED: ' "$W/output" || broken "see above"
	held "nothing was lost"
fi
UNHELD=
[ "$DRIVER" != late-hold ] || DRIVER=directory UNHELD=yes LATE=yes
FARSNAP_OLD=${BUILT:-$W}/farsnap-$OLD
[ -x "$FARSNAP_OLD" ] || { mkdir "$W/old" && git archive "$OLD" | tar -x -C "$W/old" && go build -C "$W/old" -o "$FARSNAP_OLD" ./cmd/farsnap; } || broken "build $OLD"
. "$(dirname "$0")/../operator/common.bash"

# The program has one path, at which a package replaces it.
NEW=$FARSNAP FARSNAP=$W/bin/farsnap
! control || NEW=$FARSNAP_OLD
mkdir "$W/nvme" "$W/bin" "$W/marks" "$W/truth" && mkdir -m 1777 "$W/out"
install_program() { must install -m 755 "$1" "$FARSNAP.new" && must mv "$FARSNAP.new" "$FARSNAP"; }
install_program "$FARSNAP_OLD"
# 0.1.0 has no sharing, no mirrors and no feeds, and evacuates only on btrfs.
first_release() { [ -n "$FIRST" ]; }
FIRST=$("$FARSNAP" pin --help | grep -q -e --share || echo yes)
RECENT=$("$FARSNAP" keep --help 2>/dev/null | grep -q -e --remove && echo yes)
recent() { [ -n "$RECENT" ]; } # It has keep, layers and disk caches.
step() { echo "[$SECONDS s] $*"; }
evacuates() { [ -z "${LATE:-}" ] && { [ "$DRIVER" = btrfs ] || ! first_release; }; }

ADA=4320 BOB=4321 NODES=(n1 n2 n3 s4)
first_release || NODES+=(m5)
as() { FARSNAP_CONFIG=$W/etc/$2/farsnap.toml timeout -k 5 "${LIMIT:-60}" setpriv --reuid "$1" --regid "$1" --clear-groups env -C / "$FARSNAP" "${@:3}"; }

layout() {
	SOURCE_KEYS=${1:-} describe "$DATA"
	[ "$DRIVER" = btrfs ] || sed -i -e 's/^\[source.btrfs\]/[source.directory]/' \
		-e "s|^subvolume.*|follow = '$FS/snaps/*'\nhold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']|" "$W/sites.toml"
	[ -z "$UNHELD" ] || { sed -i -E '/^(hold|release) =/d' "$W/sites.toml" && { ! recent || state_keeping "$W/sites.toml"; }; }
	node n1 11 "$BOTH" && node n2 12 "$BOTH" && node n3 13 "$CATALOG" && node s4 14 "$STORE"
	first_release || node m5 15 'mirror = true'
	for n in 1 2; do
		printf '[[worker]]\nname = "w%s"\ndir = "%s"\n' $n "$W/var/w$n"
		[ -z "$FEEDS" ] || echo "peer_listen = \"$NET.3$n:7410\""
		! recent || [ $n = 2 ] || printf '[worker.disk]\ndirs = ["%s"]\ncapacity = "300 MB"\n' "$W/nvme"
	done >>"$W/sites.toml"
}
# publish N: keeps the truth of the live tree as $W/truth/N, and with the directory driver, makes the site's snapshot.
publish() {
	must cp -a "$DATA" "$W/truth/$1"
	[ "$DRIVER" != directory ] || must btrfs -q subvolume snapshot -r "$DATA" "$FS/snaps/$1"
	[ "$DRIVER" = copies ] || return 0
	must cp -a "$DATA" "$FS/snaps/.new" && sync -f "$FS"
	! "$FARSNAP" --help | grep -q '^ *publish ' || must "$FARSNAP" publish "$FS/snaps/.new" >/dev/null
	sleep 0.1 && must mv "$FS/snaps/.new" "$FS/snaps/$1"
}
# prune: the site's tool, which deletes every snapshot that isn't held.
prune() { [ -z "$UNHELD" ] || return 0; for s in "$FS"/snaps/*; do [ ! -e "$s" ] || [ -e "$W/marks/${s##*/}" ] || btrfs -q subvolume delete "$s" 2>/dev/null || must rm -rf "${s:?}"; done; }
# change N: overwrites, patches, renames and deletes. `steady` stays as it is.
change() {
	files "$DATA/hot" 8 300000 && files "$DATA/cold" 8 300000 && files "$DATA/project/d" 8 300000
	head -c 1000 /dev/urandom | dd of="$DATA/hot/large" bs=1000 seek=$(($1 * 400)) conv=notrunc status=none
	files "$DATA/env" 5 100000 && files "$DATA/eval" 3 100000
	mv "$DATA/cold/f1" "$DATA/cold/moved$1" && rm "$DATA/hot/f2" && echo "$1" >"$DATA/version"
	publish "$1"
}
holds() { at source holds --json | jq -r '[.[].number] | join(" ")'; }
# needed: the holds of the pins and the head. A btrfs source takes a snapshot at each start, so the numbers aren't the versions.
needed() { { at n1 pins --json | jq '.[].hold' && head_number; } | sort -nu | paste -sd' '; }
head_number() { at w1 status --json | jq .head.number; }
# snapshots: how many the holds have. At the upgrade the directory driver adopts the head's again, under the next number.
snapshots() { if [ "$DRIVER" != btrfs ] && [ -n "${HEAD:-}" ] && ! control; then holds | sed "s/\b$HEAD $((HEAD + 1))\b/$HEAD/"; else holds; fi | wc -w; }
holds_needed() { [ "$(holds)" = "$(needed)" ] && { [ -n "$UNHELD" ] || [ "$(on_disk)" = "$(snapshots)" ]; }; }
holds_are() { [ "$(holds)" = "$1" ]; }
on_disk() { if [ "$DRIVER" = btrfs ]; then find "$FS/.farsnap-data" -mindepth 1 -maxdepth 1 -type d ! -name .farsnap-room; else find "$W/marks" -type f; fi | wc -l; }
pins() { at n1 pins --json | jq -c '[.[] | select(.name // "" | startswith("restart-") | not) | {id, name, snapshot, subtree, uid}] | sort_by(.id)'; }
# listing DIR: all that a tree has but contents.
listing() {
	timeout -s KILL 30 env -C "$1" bash -c 'find . -mindepth 1 \( -type d -printf "%p %M %U %G\n" -o -printf "%p %M %U %G %s %n %T@ %l\n" \) | sort
		getfacl -n steady/acl; python3 -c "import os; print(os.getxattr(\"steady/f1\", \"user.note\"))"' 2>&1 | sha256sum
}
inodes() { timeout -s KILL 30 find "$1" -printf '%i %P\n' 2>&1 | sha256sum; }
# same WHAT DIR TRUTH [PARTS]: the view has the truth's contents.
same() {
	local part
	for part in ${4:-.}; do
		[ "$(LIMIT=40 sums "$2/$part")" = "$(sums "$W/truth/$3/$part")" ] ||
			"$FAIL" "$1: $part doesn't read as in version $3: $(timeout -s KILL 5 diff -rq --no-dereference "$2/$part" "$W/truth/$3/$part" 2>&1 | head -n 2 | paste -sd' ')"
	done
}
whole() { same "$@" && { [ "$(listing "$2")" = "$(listing "$W/truth/$3")" ] || "$FAIL" "$1: the names or attributes aren't those of version $3"; }; }
# fresh WHAT PIN TRUTH [PARTS]: reads through a new view on w2, whose agent has just started and has nothing cached.
fresh() {
	mount_at fresh w2 --pin "$2" 2>"$W/why" || "$FAIL" "$1: pin $2 can't be joined: $(cat "$W/why")"
	if [ -n "${4:-}" ]; then same "$1, pin $2" "$W/fresh" "$3" "$4"; else whole "$1, pin $2" "$W/fresh" "$3"; fi
	must at w2 unmount "$W/fresh"
}
settle() { { within 90 well n1 && sleep 3 && within 90 well n1; } 2>/dev/null || "$FAIL" "$1, status has: $(problems n1)"; }
start_all() {
	local m
	start source "${NODES[@]}" && (start w1 w2) >/dev/null
	rm -f "$W.verdict" # An agent that doesn't start is judged here.
	sleep 2
	for m in source "${NODES[@]}" w1 w2; do ! gone "$(cat "$W/pid/$m")" || bug "$1, $m doesn't start: $(tail -n 1 "$W/log/$m.log")"; done
	at w1 wait >/dev/null || bug "$1, the site doesn't come back: $(problems n1)"
	settle "$1"
}

# The earlier release's site.
FAIL=broken FEEDS=yes
! first_release || FEEDS=
btrfs_source 4G
mkdir "$FS/snaps"
# shellcheck disable=SC2016 # These are the script's own arguments.
printf '#!/bin/sh\nif [ "$1" = hold ]; then touch %s/"${2##*/}"; else rm -f %s/"${2##*/}"; fi\n' "$W/marks" "$W/marks" >"$W/mark" && chmod +x "$W/mark"
files "$DATA/steady" 40 && files "$DATA/steady/many" 600 10 && files "$DATA/unread" 5 300000 && mkdir "$DATA/hot"
head -c 4M /dev/urandom >"$DATA/hot/large"
truncate -s 20M "$DATA/steady/sparse" && echo end >>"$DATA/steady/sparse"
ln "$DATA/steady/f1" "$DATA/steady/linked" && ln -s f2 "$DATA/steady/symbolic" && mkfifo "$DATA/fifo" && touch "$DATA/steady/empty" "$DATA/steady/"$'caf\xe9'
echo acl >"$DATA/steady/acl" && must setfacl -m u:$BOB:--- "$DATA/steady/acl"
must python3 -c 'import os, sys; os.setxattr(sys.argv[1], "user.note", b"kept")' "$DATA/steady/f1"
files "$DATA/work/gone" 3 && files "$DATA/work/d" 6 && must chown -R $ADA:$ADA "$DATA/work"
change 1
if [ "$DRIVER" = btrfs ]; then layout 'hold_budget = "1 MB"'; else layout; fi
init && deploy source "${NODES[@]}" w1 w2
must at w1 wait >/dev/null

step "the earlier site is up"
# Version 1 is evacuated, and no file of it has been read.
must mount_at evacuated w1 --pin evacuated
change 2 && must snapshot
if evacuates; then
	[ "$DRIVER" = btrfs ] || { sleep 12 && must fallocate -l 2500M "$FS/ballast" && must btrfs -q filesystem sync "$FS"; }
	within 120 holds_are 2 || broken "the earlier release didn't evacuate, and holds $(holds)"
	rm -f "$FS/ballast" && must btrfs -q filesystem sync "$FS" && prune
fi
layout 'hold_budget = "1 TB"' && init --overwrite && stop source && deploy source

step "evacuated"
# Version 2 has a private and a shared pin, a mount with an open file, and a user's job.
must as $ADA w1 pin private >/dev/null
if first_release; then SHARED=shared && must as $ADA w1 pin shared >/dev/null; else SHARED=@$ADA/shared && must as $ADA w1 pin --share shared >/dev/null; fi
must mount_at live w1 --pin live
same "before the upgrade" "$W/live" 2 "hot steady"
# shellcheck disable=SC2016 # The job expands them.
LIMIT=900 background as $BOB w1 run --at "$W/at" -- sh -c 'exec 3<"$1/cold/f3" && touch "$2/begun"
	for _ in $(seq 4000); do [ ! -e "$2/go" ] && [ -d "$2" ] || break; sleep 0.2; done
	cat - "$1/cold/f4" <&3 >"$2/read"; echo $? >"$2/ended"' sh "$W/at" "$W/out" 2>"$W/log/job.log"
must within 30 test -e "$W/out/begun"

# Version 3 has an ended name, a subtree's pin and a mount with no name. Version 4 is the head.
change 3 && must snapshot
must as $ADA w1 pin ended >/dev/null && must as $ADA w1 unpin ended >/dev/null
must mount_at subtree w1 --pin subtree --subtree project
must mount_at unnamed w1
change 4 && must snapshot
must at w1 pin head >/dev/null
must at w1 warm --pin head hot steady >/dev/null 2>&1

# Reading lists, rules and layers.
lists() { find "$W"/var/n[123]/lists -name '*.json' -printf '%f\n' 2>/dev/null | sort -u; }
has_lists() { [ -n "$(lists)" ]; }
program() { at "$1" run --at "$W/at" --pin head -- sh -c "cd $W/at/steady/many && cat \$(seq -f f%g 600 -1 1)" | cmp -s - <(cd "$W/truth/4/steady/many" && seq -f f%g 600 -1 1 | xargs cat); }
rules() { at n1 keep --list --json | jq -c '[.rules[] | {name, uid, state, files, bytes}] | sort_by(.name)'; }
rules_kept() { [ "$(rules)" = "$RULES" ]; }
# writes WORKER DIR COMMAND: a job of Ada's on her pin.
writes() { as $ADA "$1" run --at "$W/at" --pin private --writable="$W/home/$2" --writable-size 64MiB -- sh -ec "cd $W/at/work; $3"; }
SHOW='find . -mindepth 1 \( -type d -printf "%p %M %U\n" -o -type l -printf "%p %l\n" -o -printf "%p %M %U %s %n %T@\n" \) | sort; find . -type f | sort | xargs sha256sum; getfacl -n new/acl'
WORK='mkdir -m 700 closed; mkdir new; echo x >closed/x; seq 99999 >new/a; ln new/a new/b; ln -s a new/s; echo more >>d/f1; rm d/f2; mv d/f3 d/renamed
	chmod 600 d/f4; rm -r gone; mkdir gone; echo y >gone/f9; truncate -s 9M new/sparse; echo z >new/acl; setfacl -m u:4321:r new/acl; touch -d 2020-01-01 new/acl'
if ! first_release; then
	must program w1 && must program w2 && must program w1
	within 90 has_lists || broken "the earlier release keeps no reading list"
fi
if recent; then
	must at w1 keep --wait env >/dev/null && must as $ADA w1 keep --wait 'eval/f*' >/dev/null
	printf 'project/d/f1\nproject/d/f2\n' | must at w1 keep --wait --name startup --from - >/dev/null
	RULES=$(rules)
	disk "$W/home" 60M && must chown $ADA "$W/home"
	must writes w1 kept "$WORK"
	must writes w1 kept "echo second >new/second; rm d/f5; $SHOW" >"$W/kept.saw"
	LIMIT=1500 background writes w1 running "$WORK; touch $W/out/writing; while [ -d $W/out ] && [ ! -e $W/out/finish ]; do sleep 0.3; done; echo late >>new/a; rm d/f6; $SHOW" >"$W/running.saw" 2>"$W/log/running.log"
	RUNNING=$!
	must within 60 test -e "$W/out/writing"
	must fallocate -l 35M "$W/home/filler"
	! writes w1 unsaved "$WORK; head -c 25M /dev/urandom >new/model; $SHOW" >"$W/unsaved.saw" 2>"$W/log/unsaved.log" || broken "the copy didn't fail"
	rm "$W/home/filler"
	UNSAVED=$(at w1 layers --json | jq -er '.[] | select(.state == "unsaved") | .id') || broken "no layer is unsaved"
fi
within 60 holds_needed || broken "the earlier release holds $(holds), and needs $(needed)"
prune && settle "before the upgrade" && sleep 11 # Second copies can be 10 s behind.
PINS=$(pins) INODES=$(inodes "$W/live") HEAD=$(head_number)

LISTS=$(lists)
step "upgrading $("$FARSNAP" --version) to $("$NEW" --version): holds $(holds), $(jq length <<<"$PINS") pins, $(wc -w <<<"$LISTS") lists, rules ${RULES:-none}"

# The changelog's steps, but that two jobs are left running. One reads as soon as its agent is the new one.
FAIL=bug
[ -z "$UNHELD" ] || { UNHELD= && layout 'hold_budget = "1 TB"' && init --overwrite && copy source; }
for m in source "${NODES[@]}" w1 w2; do
	FARSNAP=$NEW at "$m" doctor >"$W/log/doctor-$m.log" 2>&1 || step "beforehand, doctor on $m: $(grep ^failure "$W/log/doctor-$m.log")"
done
if first_release; then
	stop w1 w2
	touch "$W/out/go"
	stop "${NODES[@]}" source
	install_program "$NEW"
	start_all "after the upgrade"
else
	install_program "$NEW"
	stop source && start source
	sleep 3
	stop "${NODES[@]}" && start "${NODES[@]}"
	for m in w1 w2; do stop $m && start $m; done
	touch "$W/out/go"
	at w1 wait >/dev/null || bug "after the upgrade, the site doesn't come back: $(problems n1)"
	settle "after the upgrade"
fi
step "upgraded"

kept() {
	[ "$(pins)" = "$PINS" ] || bug "$1, the pins were $PINS, and are $(pins)"
	within 60 holds_needed || bug "$1, the source holds $(holds), $(on_disk) on disk, and the pins and the head need $(needed)"
	! recent || within 60 rules_kept || bug "$1, the rules were $RULES, and are $(rules)"
	[ -z "$(comm -23 <(echo "$LISTS" | sed '/^$/d') <(lists))" ] || bug "$1, reading lists are gone: $(comm -23 <(echo "$LISTS") <(lists) | paste -sd' ')"
	[ "$(head_number)" -ge "$HEAD" ] || bug "$1, the head has gone back from $HEAD to $(head_number)"
}
within 60 test -s "$W/out/ended" || bug "a running job's read doesn't return after the upgrade"
cat "$W/truth/2/cold/f3" "$W/truth/2/cold/f4" | cmp -s - "$W/out/read" || bug "a running job's read failed, or gave other bytes"
PINS=$(jq -c "map(select(.uid != $BOB))" <<<"$PINS")
job_gone() { ! pins | grep -q "\"uid\":$BOB"; }
within 60 job_gone || bug "the pin of a job that began before the upgrade outlives it"
kept "after the upgrade"

# Nothing has been read since, so with the source down only what the old stores had can answer. Each block has two copies.
stop source
fresh "with the source down" live 2 "hot steady"
fresh "with the source down" head 4 "hot steady"
! evacuates || fresh "with the source down" evacuated 1 "hot project"
! recent || fresh "with the source down" head 4 "env eval"
stop s4 w2 && start w2
fresh "with the source and a store down" head 4 "hot steady"
! evacuates || fresh "with the source and a store down" evacuated 1 "hot project"
start source s4
settle "with the source back"

step "read with the source down"
if ! first_release; then
	stop w2 && start w2
	must mount_at fresh w2 --pin head
	(cd "$W/fresh/steady/many" && seq -f f%g 600 -1 1 | xargs cat >/dev/null)
	step "prefetched for a program that ran only before the upgrade: $(at w2 status --json | jq -c '[.. | .prefetch? // empty]')"
	must at w2 unmount "$W/fresh"
	{ program w2 && program w1; } || bug "a program with a reading list reads other bytes"
fi
if recent; then
	# laid NAME: a new job on another worker finds in that DIR just what the job that wrote it saw.
	laid() {
		writes w2 "$1" "$SHOW" >"$W/now" 2>"$W/why" || bug "a job on the $1 directory fails: $(cat "$W/why")"
		cmp -s "$W/$1.saw" "$W/now" || bug "the $1 directory differs: $(diff "$W/$1.saw" "$W/now" | paste -sd' ')"
	}
	laid kept
	as $ADA w1 layers save "$UNSAVED" >"$W/why" 2>&1 || bug "an unsaved layer can't be saved: $(cat "$W/why")"
	laid unsaved
	touch "$W/out/finish"
	# Its `run` is refused, and so may fail. What it wrote must be saved all the same, at the latest on request.
	! wait "$RUNNING" || laid running # Its success says that all is saved.
	all_saved() {
		for id in $(at w1 layers --json | jq -r '.[] | select(.state == "unsaved") | .id'); do as $ADA w1 layers save "$id" >"$W/why" 2>&1; done
		[ "$(at w1 layers --json | jq length)" = 0 ]
	}
	within 60 all_saved || bug "the layer of a job that ran through the upgrade can't be saved: $(cat "$W/why" "$W/log/running.log")"
	laid running
	writes w1 kept "echo third >>new/second; rm new/sparse; chmod 640 d/f1; $SHOW" >"$W/kept.saw" || bug "a kept directory takes no new writes"
	laid kept
	as $ADA w1 keep --wait 'eval/f*' >/dev/null || bug "a rule with a glob can't be made again"
	step "layers are whole"
fi

# The mounts that ran through it, and who may join what.
[ "$(inodes "$W/live")" = "$INODES" ] || bug "a mount's inode numbers or order have changed"
whole "the evacuated pin's mount" "$W/evacuated" 1
whole "a named pin's mount" "$W/live" 2
whole "an unnamed pin's mount" "$W/unnamed" 3
same "a subtree's mount" "$W/subtree" 3/project
version() { plainly as "$1" w2 run --at "$W/at" --pin "$2" -- cat "$W/at/version"; }
[ "$(version $ADA private)" = 2 ] || bug "a user's own pin gives: $(version $ADA private)"
if first_release && ! control; then # Its pins become private, until their owner shares them.
	! version $BOB shared >/dev/null || bug "a pin of 0.1.0 gives another user version $(version $BOB shared)"
	as $ADA w1 pin --share shared >/dev/null || bug "a pin of 0.1.0 can't be shared"
	SHARED=@$ADA/shared
fi
[ "$(version $BOB "$SHARED")" = 2 ] || bug "a shared pin gives: $(version $BOB "$SHARED")"
first_release || ! version $BOB @$ADA/private >/dev/null || bug "a private pin admits another user"
! version $ADA ended >/dev/null || bug "an ended name gives version $(version $ADA ended)"
! as $BOB w2 run --at "$W/at" --pin "$SHARED" -- cat "$W/at/steady/acl" >/dev/null 2>&1 || bug "an ACL no longer keeps a user out"

# Steps 5 and 6, and then a second start of everything, on the migrated disks.
must at w1 unmount "$W/subtree"
mount_at subtree w1 --pin subtree || bug "a subtree's pin can't be mounted again"
control || FEEDS=yes
layout 'hold_budget = "1 TB"'
"$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" --overwrite >/dev/null || bug "init refuses the earlier release's deployment"
stop w1 w2 && stop "${NODES[@]}" source && copy source "${NODES[@]}" w1 w2
start_all "after a second start"
kept "after a second start"
doctors() { for m in source n1 w1; do at $m doctor >"$W/why" 2>&1 || bug "doctor fails on $m: $(grep ^failure "$W/why")"; done; }
[ "$DRIVER" = copies ] || doctors # It fails until a copy has been published.

step "second start"
# Replication goes on by a diff, so what is unchanged stays hydrated.
change 5
snapshot || bug "no snapshot is applied after the upgrade: $(problems n1)"
doctors
missing=$(at w1 estimate --json steady 2>/dev/null | jq .missing_bytes)
[ "$missing" = 0 ] || bug "$missing bytes of hydrated files that haven't changed must cross again"
hydrated() { [ "$(cold_bytes w1 env eval project/d/f1 project/d/f2)" = 0 ]; }
! recent || within 60 hydrated || bug "the rules don't fetch a new snapshot's files: $(rules)"
prune
fresh "at the end" newest 5
fresh "at the end" head 4
fresh "at the end" evacuated 1
same "a subtree's new mount" "$W/subtree" 3/project
sound() { LIMIT=120 at "$1" verify --json "${@:2}" 2>/dev/null >"$W/why" && jq -e 'all(.results[]; .state == "sound")' "$W/why" >/dev/null; }
sound source --all-snapshots --listing || bug "verify at the source: $(jq -c '.results[]' "$W/why")"
if first_release && control; then flags=(); else flags=(--contents); fi
sound n1 --all-snapshots "${flags[@]}" || bug "verify: $(jq -c '.results[] | select(.state != "sound")' "$W/why")"

! recent || { at w1 keep --remove env startup && as $ADA w1 keep --remove 'eval/f*'; } >/dev/null || bug "the rules can't be removed"
# What the earlier release held and kept goes with its pins.
for m in evacuated live unnamed subtree; do at w1 unmount "$W/$m" || bug "a mount from before the upgrade can't be unmounted"; done
for id in $(at n1 pins --json | jq -r '.[].id'); do at n1 unpin --id "$id" >/dev/null || bug "pin $id can't be ended"; done
let_go() { [ "$(holds)" = "$(head_number)" ] && [ "$(on_disk)" = 1 ] && [ "$(at n1 status --json | jq .stores.kept_bytes)" = 0 ]; }
within 150 let_go || bug "with no pin left, the source holds $(holds), $(on_disk) on disk, and the stores keep $(at n1 status --json | jq .stores.kept_bytes) bytes"
held "${RECENT:+rules, layers, }pins, holds, mounts, a running job, and hydrated and evacuated data outlasted the upgrade"
