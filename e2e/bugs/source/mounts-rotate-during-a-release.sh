#!/bin/bash
# A hold follows a rotated snapshot (DIR4, DIR8, PIN1). Each snapshot is a block device with a mount of its own, and the site rotates
# the mounts just as a `release` has begun, as behind ssh. That hits a job's snapshot. The source would hold a renamed directory
# again, but not a mount, which it has yet to walk. The site prunes that one, and keeps the other for ever.
# In the control the release ends before the rotation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../drivers/mounts.bash"
mkdir "$W/marks"
# A hold goes with the device, as it would with a logical volume.
cat >"$W/mark" <<-END
	#!/bin/sh
	if [ "\$1" = release ] && mkdir $W/begun 2>/dev/null; then
		while [ -d $W/begun ] && [ ! -e $W/go ]; do sleep 0.1; done
		trap 'touch $W/done' EXIT
	fi
	version=\$(cat "\$2/version") || exit 1
	echo "\$1 \${2##*/} (\$version)" >>$W/commands
	if [ "\$1" = hold ]; then touch $W/marks/\$version; else rm -f $W/marks/\$version; fi
END
chmod +x "$W/mark"
# rotate N: moves each mount one name on, and mounts a new snapshot as hourly.0.
rotate() {
	local n version
	for n in 1 0; do
		version=$(cat "$COPIES/hourly.$n/version" 2>/dev/null) || continue
		hide hourly.$n && show "$version" hourly.$((n + 1))
	done
	image "$1" && show "$1" hourly.0
}
end_release() { touch "$W/go" && must within 10 test -e "$W/done"; }
rotate 1
small_up --source "directory:$COPIES/hourly.*"
touch "$W/marks/1"
reconfigure -e '/^kept_for/d' -e "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']"
must on worker-0 pin first >/dev/null
rotate 2 && must snap >/dev/null
must view job 0
must within 30 holds_are "1 2"

must on worker-0 unpin first >/dev/null
must within 30 test -d "$W/begun"
! control || end_release
rotate 3
end_release
must snap >/dev/null
must within 30 holds_are "2 3"
within 20 test -e "$W/marks/2" || { hide hourly.1 && rm "$W/2.img" && rmdir "$COPIES/hourly.1" && pruned=yes; }
said="It had run [$(commands)]"
echo 2 >"$W/truth/version"
reads "$W/job/version" "$W/truth/version" 15 || bug "the source listed the job's snapshot, 2, as held, but the site could prune it (${pruned:-no}), and the job got: $WHY. $said"
[ ! -e "$W/marks/1" ] || bug "snapshot 1 is never released. $said"
held "the right snapshot was released"
