# shellcheck shell=bash
# Takes nested subvolumes and mounts through their lives. Source it after ../lib.sh, and define `next`, which gets a
# snapshot of $DATA applied.

# shows PATH=WORD...: in a new view, each directory gives EIO, or lists that name, or nothing.
shows() {
	local want got
	for want; do
		got=$(on worker-0 run --at "$W/at" -- sh -c 'ls -A "$0" 2>&1' "$W/at/${want%=*}" 2>"$W/told" | head -n 1 | sed 's/.*Input\/output error/EIO/')
		got=${got:-$(cat "$W/told")}
		[ "$got" = "${want#*=}" ] || bug "$STEP: ${want%=*} gave '$got', not '${want#*=}'"
	done
}
step() { STEP=$1 && { next >"$W/said" 2>&1 || bug "$STEP: no snapshot: $(tail -n 1 "$W/said")"; } && shows "${@:2}"; }
exclude() {
	must lab kill source
	sed -i "/^ *exclude_nested/d; /^\[source\]/a exclude_nested = [$1]" "$LAB/source.toml"
	must lab start source
}
names() { on source "$1" 2>&1 | grep 'nested subvolumes and mounts, so' | grep -qF "$2"; }

make_tree() {
	btrfs_source 300M
	mkdir -p "$DATA"/{team/point,plain,self}
	echo text | tee "$DATA"/{team/point/under,plain/file,self/file} >/dev/null
	must btrfs -q subvolume create "$DATA/.snapshots"
	control || { must btrfs -q subvolume create "$DATA/team/sub" && touch "$DATA/team/sub/inner"; }
}

# The files are an empty one, which the kernel would never read, and one with two names.
live_through_file_mounts() {
	touch "$DATA/plain/empty" && ln "$DATA/plain/file" "$DATA/twin" && echo other >"$W/over"
	step "before mounts on files" plain=empty
	must mount --bind "$W/over" "$DATA/plain/empty"
	must mount --bind "$W/over" "$DATA/plain/file"
	step "mounted on files" plain=empty plain/empty=EIO plain/file=EIO
	! on worker-0 run --at "$W/at" -- sh -c "ls $W/at/plain; cat $W/at/plain/file" >/dev/null 2>&1 || bug "a listing uncovers a file"
	names status '"plain/empty"' && names doctor '"plain/empty"' || bug "status or doctor doesn't name the file"
	for path in / '*/file'; do
		on worker-0 warm --json "$path" 2>"$W/said" | jq -e '.nested > 0' >/dev/null || bug "warm $path: $(cat "$W/said")"
	done
	on source verify --listing >"$W/said" 2>&1 && ! grep -q differs "$W/said" || bug "verify: $(cat "$W/said")"
	must umount "$DATA/plain/empty" "$DATA/plain/file"
	step "unmounted from files" plain=empty
	[ "$(on worker-0 run --at "$W/at" -- cat "$W/at"/{plain/empty,plain/file,twin} | xargs)" = "text text" ] || bug "the files didn't come back"
}

live_through_other_paths() {
	mkdir "$W/users"
	must mount --bind --make-private "$DATA" "$W/users"
	must mount -t tmpfs tmpfs "$W/users/plain"
	step "mounted where users reach the tree" plain=EIO self=file
}

live_through_borrowed_names() {
	must chmod 1777 "$DATA"
	for name in .farsnap-mine moved/.farsnap .snap; do
		must btrfs -q subvolume create "$DATA/$name"
		touch "$DATA/$name/inner" && must chown 65534 "$DATA/$name"
	done
	step "a user's subvolumes named like folders of snapshots" .farsnap-mine=EIO moved/.farsnap=EIO .snap=EIO .snapshots=
	names status '".farsnap-mine"' && names doctor '".farsnap-mine"' || bug "status or doctor doesn't name the user's subvolume"
}

live_through_gaps() {
	STEP="at first"
	if control; then
		shows team/point=under .snapshots=
		! names status '"' && ! names doctor '"' || bug "a gap is named"
		held "without gaps, nothing gives an error"
	fi
	shows team/sub=EIO team/point=under .snapshots=
	names status '"team/sub"' && names doctor '"team/sub"' || bug "status or doctor doesn't name the subvolume"
	must view old 0

	must mount -t tmpfs tmpfs "$DATA/team/point"
	must mount --bind "$DATA/self" "$DATA/self"
	step mounted team/point=EIO team/point/under=EIO self=file
	[ "$(ls "$W/old/team/point")" = under ] || bug "an older view changed"
	for path in / '**' '**/file'; do
		on worker-0 warm --json "$path" 2>"$W/said" | jq -e '.files == 2 and .nested == 2' >/dev/null || bug "warm $path: $(cat "$W/said")"
	done
	on source verify --listing >"$W/said" 2>&1 && ! grep -q differs "$W/said" || bug "verify: $(cat "$W/said")"

	exclude '"moved/*"'
	step "excluded elsewhere" team/sub=EIO team/point=EIO
	must mv "$DATA/team" "$DATA/moved"
	step "moved to an excluded path" moved/sub= moved/point=under
	! names status '"' && ! names doctor '"' || bug "an excluded path is named"
	exclude ''
	step "no longer excluded" moved/sub=EIO moved/point=EIO

	must umount "$DATA/moved/point"
	must mv "$DATA/moved/sub" "$DATA/sub"
	step "unmounted and moved" moved/point=under sub=EIO
	must btrfs -q subvolume delete "$DATA/sub"
	mkdir "$DATA/sub" && touch "$DATA/sub/real"
	step "made plain" sub=real
	! names status '"' || bug "status still names a gap"
	live_through_file_mounts
	live_through_borrowed_names
	live_through_other_paths
	held "each gap gave errors for just as long as it was there and not excluded"
}
