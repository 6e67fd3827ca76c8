#!/bin/bash
# If neither `source.dir` nor the second place has a hold, its readers wait until it has its first name again (drivers.md; DIR8, DIR10, PIN1). Each snapshot is a mount,
# and the names rotate. The source machine is put back from a backup that is older than a job's snapshot. That is whole and held at hourly.1, but the source
# takes it for deleted: the job gets EIO, and the site's hold is never released or named. In the control the source only restarts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
. "$(dirname "$0")/../drivers/mounts.bash"
mkdir "$W/marks" "$W/second"
cat >"$W/mark" <<-END
	#!/bin/sh
	version=\$(cat "\$2/version") || exit 1
	if [ "\$1" = hold ]; then touch $W/marks/\$version; else rm -f $W/marks/\$version; fi
END
chmod +x "$W/mark"
rotate() {
	local n version
	for n in 1 0; do
		version=$(cat "$COPIES/hourly.$n/version" 2>/dev/null) || continue
		hide hourly.$n && show "$version" hourly.$((n + 1))
	done
	image "$1" && show "$1" hourly.0
}
rotate 1
small_up --source "directory:$COPIES/hourly.*"
touch "$W/marks/1"
reconfigure -e '/^kept_for/d' -e '/^ *catalog_copy/d' -e "/^\[source\]/a catalog_copy = '$W/second'" \
	-e "/^\[source.directory\]/a hold = ['$W/mark', 'hold']\nrelease = ['$W/mark', 'release']"
must snap >/dev/null
lab kill source && mkdir "$W/backup" && must cp -a "$LAB/data/source" "$W/second" "$W/backup" && must lab start source
rotate 2 && must snap >/dev/null
must view job 0
rotate 3 && must snap >/dev/null
must within 30 holds_are "2 3"

lab kill source
control || { rm -rf "${LAB:?}/data/source" "${W:?}/second" && must cp -a "$W/backup/source" "$LAB/data" && must cp -a "$W/backup/second" "$W"; }
must lab start source
echo 2 >"$W/truth/version"
must cmp "$COPIES/hourly.1/version" "$W/truth/version"
reads "$W/job/version" "$W/truth/version" 30 || [[ $WHY == "no answer"* && $(problems) ]] ||
	bug "the job's snapshot is whole at hourly.1, and the job got: $WHY. The source holds $(holds), the site holds $(cd "$W/marks" && echo *), and status has [$(problems)]"
held "the job read its file, or waits while status says why"
