# shellcheck shell=bash
# Source it after common.bash.

# move_holds kept|lost NAME: renames the subvolume under a running job, starts the source in $W/var/NAME, and gives the verdict.
# The first argument is what becomes of the old source.dir.
move_holds() {
	btrfs_source
	files "$DATA/d" 2 && cp "$DATA/d/f1" "$W/expected"
	layout() { describe "$DATA" && node n1 11 "$BOTH" && worker w1; }
	layout && init && deploy source n1 w1
	must at w1 wait >/dev/null
	must mount_at job w1 --pin job
	files "$DATA/d" 2 && must snapshot

	stop source
	[ "$1" = kept ] || rm -rf "$W/var/source"
	must mv "$DATA" "$FS/renamed"
	DATA=$FS/renamed
	layout
	sed -i "s|var/source|var/$2|" "$W/sites.toml"
	init --overwrite && copy source
	start source
	settled() { snapshot 2>/dev/null || grep -q 'no snapshot in common' "$W/log/source.log"; }
	must within 60 settled
	! grep -q 'no snapshot in common' "$W/log/source.log" || bug "the source has missed its holds in .farsnap-data, and replication has stopped"
	said=$(timeout -s KILL 60 cmp "$W/job/d/f1" "$W/expected" 2>&1) ||
		bug "the job's read gave: ${said##*: }; its hold is still there, among $(find "$FS/.farsnap-data" -maxdepth 1 -name 'farsnap-v1-*' | wc -l) in .farsnap-data"
	held "the job reads"
}
