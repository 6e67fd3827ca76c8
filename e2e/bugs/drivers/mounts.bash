# shellcheck shell=bash
# A site whose snapshots are block devices, each with a mount of its own. Source it after ../source-answers/common.bash.
copies_source
disk "$W/live" 50M

# image NAME: takes a snapshot of the live tree, whose file `version` has that name.
image() {
	echo "$1" >"$W/live/version"
	must fsfreeze -f "$W/live"
	cp --sparse=always "$W/live.img" "$W/$1.img"
	must fsfreeze -u "$W/live"
}
# show IMAGE PLACE mounts it among the matches, and publishes it if it is new. hide PLACE unmounts it.
show() {
	mkdir -p "$COPIES/$2" && must mount -o loop,ro "$W/$1.img" "$COPIES/$2"
	[ -e "$W/$1.shown" ] || { seal "$COPIES/$2" && touch "$W/$1.shown"; }
}
hide() { must within 10 umount "$COPIES/$1"; }
