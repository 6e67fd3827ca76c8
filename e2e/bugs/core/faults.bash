# shellcheck shell=bash
# Bad sectors, power cuts and wrong clocks, for scripts of this folder. Source it after ../lib.sh. It needs jq, python3 and xfs_io.

report() { LIMIT=20 on "${2:-worker-0}" status --json | jq -r "$1"; }
problems() { report '[.problems[].what] | join("; ")' "$@" | sed "s|$W/||g"; }
head_is() { [ "$(report '.head.number // 0' "${2:-worker-0}")" -ge "$1" ] 2>/dev/null; }
leader() { report 'first(.nodes[] | select(.state == "leader") | .name)'; }
has_tree() { [ "$(report "first(.nodes[] | select(.name == \"$1\") | .newest) // 0")" -ge "${2:-1}" ] 2>/dev/null; }
holds() { on source holds --json | jq -r '[.[].number] | join(" ")'; }
released() { local now; now=$(holds) && [[ -n $now && " $now " != *" $1 "* ]]; }
stop() { kill "$(pid "$1")" && within 30 eval "! alive $1"; }

# start_by_hand WHO VERB: starts a daemon without waiting for it to serve.
start_by_hand() {
	background "$FARSNAP" "$2" --config "$LAB/$1.toml" >>"$LAB/logs/$1.log" 2>&1
	echo "$!" >"$LAB/run/$1.pid"
	disown
}

# checked_disk WHO: stops a process, and moves its data to a btrfs, which gives EIO for a block that is damaged.
checked_disk() {
	local dir=$LAB/data/$1
	must stop "$1"
	mv "$dir" "$W/moving"
	disk "$dir" 400M btrfs
	must cp -a "$W/moving/." "$dir/"
	rm -rf "$W/moving"
}

# bad_sector WHO PERCENT [eio]: makes 4 KiB unreadable, that far into the largest table of a stopped process's catalog.
# Without `eio`, a control zeroes the same bytes through the file system, so that they read without an error.
bad_sector() {
	local dir=$LAB/data/$1 table page
	table=$(find "$dir/catalog" -name '*.sst' -printf '%s %p\n' | sort -n | tail -n 1 | cut -d' ' -f2)
	page=$(($(stat -c %s "$table") * $2 / 409600))
	if control && [ $# = 2 ]; then
		must dd if=/dev/zero of="$table" bs=512 seek=$((page * 8)) count=1 conv=notrunc status=none
	else
		spoil "$dir" "$table" "$page"
	fi
}

# spoil DIR FILE PAGE: makes those 4 KiB of a file on a checked_disk unreadable.
spoil() {
	local dir=$1
	must dd if="$2" of="$W/sector" bs=4096 skip="$3" count=1 status=none
	must sync -f "$dir" # Another mount namespace may keep it mounted.
	must dd if="$2" iflag=nocache count=0 status=none
	must umount "$dir"
	must python3 -c 'import mmap, sys
with open(sys.argv[1], "r+b") as image, mmap.mmap(image.fileno(), 0) as disk:
    at = disk.find(open(sys.argv[2], "rb").read(), 0)
    assert at >= 0
    disk[at:at + 512] = bytes(512)' "$dir.img" "$W/sector"
	must mount -o loop "$dir.img" "$dir"
	! cat "$2" >/dev/null 2>&1 || broken "the file still reads"
}

# power_cut WHO...: their disks, from own_disk, take no more writes, and are mounted again as they then are.
power_cut() {
	local who
	for who; do must xfs_io -x -c shutdown "$LAB/data/$who"; done
	for who; do lab kill "$who"; done
	for who; do
		# A copy, since other mount namespaces may keep the stopped file system alive.
		must cp --sparse=always "$LAB/data/$who.img" "$W/after.img"
		must umount -l "$LAB/data/$who"
		must mv "$W/after.img" "$LAB/data/$who.img"
		must mount -o loop "$LAB/data/$who.img" "$LAB/data/$who"
	done
}

# shift_clock WHO WALL [RUNNING]: puts one process's wall clock, and its running time, so many seconds ahead of the machine's.
shift_clock() { must python3 "$(dirname "${BASH_SOURCE[0]}")/shift-clock.py" "$(pid "$1")" "$2" "${3:-0}"; }
