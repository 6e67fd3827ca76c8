#!/bin/bash
# A user stands in a directory of a view, to which no path of theirs leads: a directory above the mount is closed, as after `sudo -u`,
# or the view has been unmounted. `warm train` then warms another directory of that name, and `warm .` the whole tree. Both exit with 0.
# Breaks WARM3. A refusal would do. In the control the way is open, and the view stays.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
files "$DATA/train" 7 1000
files "$DATA/projects/vision/train" 3 1000
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must cp "$FARSNAP" "$W/program"
must view home/at 0
must cd "$W/home/at/projects/vision"
on_exit "cd /"

wrong=
try() {
	for path in train .; do
		if as_user "$W/program" warm --json $path >"$W/report"; then
			[ "$(jq .files "$W/report")" = 3 ] || wrong+="$1, \`warm $path\` took $(jq .files "$W/report") files; "
		elif control; then
			broken "the warm failed"
		fi
	done
}
control || chmod 700 "$W/home"
must as_user cat train/f0 >/dev/null
try "below a closed directory"
chmod 755 "$W/home"
control || must on worker-0 unmount "$W/home/at"
try "after the unmount"
[ -z "$wrong" ] || bug "${wrong}the directory has 3"
held "no warm took other files"
