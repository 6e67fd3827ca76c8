# shellcheck shell=bash
# Helpers for a release that is late at a site whose names rotate. Source it after ../source/common.bash.

rotate() {
	for n in 3 2 1 0; do [ ! -e "$COPIES/hourly.$n" ] || must mv "$COPIES/hourly.$n" "$COPIES/hourly.$((n + 1))"; done
	fill "$DATA/file" && rm -rf "${W:?}/truth/hourly.0" && publish hourly.0
}

# stalled_release: starts a taker and a reader, whose commands work on another machine, as behind ssh. A job pins hourly.0,
# and the release of hourly.1 is stalled there. While $W/refuse exists, `hold` fails.
stalled_release() {
	copies_source
	rotate
	small_up --source "directory:$COPIES/hourly.*" --readers 1
	with_hold_commands "$COPIES/hourly.0"
	sed -i '1r /dev/stdin' "$W/mark" <<-END
		[ \$1 != hold ] || [ ! -e $W/refuse ] || exit 255
		[ -n "\$REMOTE" ] || REMOTE=1 exec setsid --fork --wait "\$0" "\$@"
		if [ \$1 = release ] && mkdir $W/stalled 2>/dev/null; then
			while [ -d $W/stalled ] && [ ! -e $W/go ]; do sleep 0.1; done
			trap 'touch $W/done' EXIT
		fi
	END
	rotate && cp "$DATA/file" "$W/truth/file"
	LIMIT=10 on source snapshot >/dev/null 2>&1
	must within 30 test -d "$W/stalled"
	must view job 0
}
end_release() { touch "$W/go" && must within 10 test -e "$W/done"; }

# job_outlasts_pruning NAME: the site deletes the job's copy unless it is held within 20 s.
job_outlasts_pruning() {
	within 20 site_holds "$COPIES/$1" || rm -rf "${COPIES:?}/$1"
	reads "$W/job/file" "$W/truth/file" 15
}
