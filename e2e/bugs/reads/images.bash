# shellcheck shell=bash
# Sourced after ../lib.sh, by the scripts in which jobs of one user and pin mount a SquashFS image that is then partly lost.

# start_with_an_image: the tree has the file input, and env.sqsh with the file weights.
start_with_an_image() {
	command -v mksquashfs >/dev/null || broken "install squashfs-tools"
	btrfs_source 300M
	mkdir "$W/files" "$W/image" "$W/empty" "$W/root"
	head -c 32M /dev/urandom >"$W/files/weights"
	echo 42 >"$DATA/input"
	must mksquashfs "$W/files" "$DATA/env.sqsh" -quiet -no-progress -processors 1
	up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 5ms
}

# lose_the_image: breaks its hold, and then makes the file go.
lose_the_image() {
	rm "$DATA/env.sqsh"
	must snap >/dev/null
	must on source holds break 1 >/dev/null
	touch "$W/go"
}
