# shellcheck shell=bash
# Helpers of the scripts in this folder. Source it after ../recovery/common.bash.

fill() { head -c 4M /dev/urandom >"$DATA/$1"; }
# lose WHO...: wipes them, and returns once jobs start again.
lose() { each wipe "$@" && each start "$@" && within 60 eval '[ -n "$(shown 1)" ]' && sleep 1; }

# rescue_site [FLAGS]: a btrfs source that evacuates every pin.
rescue_site() {
	btrfs_source
	up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms --pin-lifetime 30s "$@"
}

# block_the_copy: from now on the source can't write the copy of its catalog.
block_the_copy() {
	local stray=$FS/.farsnap-data/.farsnap-catalog-0 # It must delete this first.
	must touch "$stray" && must chattr +i "$stray"
}

# own_place: restarts the source with its second place on a disk of its own.
own_place() {
	disk "$W/kept" 3G
	each kill source
	must sed -i "/^\[source\]/a catalog_copy = '$W/kept'" "$LAB/source.toml"
	each start source
}

# fill_the_place MEGABYTES: once the source has set so much aside there, leaves no block of that disk free.
fill_the_place() {
	must within 60 eval '[ "$(du -sm "$W/kept" | cut -f1)" -ge '"$1"' ]'
	sync -f "$W/kept"
	fallocate -l 3G "$W/kept/filler" 2>/dev/null
	! cat /dev/zero >>"$W/kept/rest" 2>/dev/null
}

# lose_in_turn [source]: loses the catalog node and source.dir in turn around an evacuation, and gives the verdict.
# With `source`, source.dir is also lost before the pin is made.
lose_in_turn() {
	local pinned said
	lose catalog-0
	publish 2
	lose catalog-0 # The source still holds snapshot 1, whose tree the site now lacks.
	[ $# = 0 ] || lose "$1"

	fill first && fill second && cp "$DATA/second" "$W/expected" && publish 3
	must view job 0 --pin job
	pinned=$(on worker-0 pins --json | jq 'first(.[] | select(.name == "job") | .snapshot.number)')
	fill first && publish 4
	must within 60 is source "all(.number != $pinned)" holds
	lose catalog-0
	fill second && publish 5
	lose catalog-0
	lose source
	must within 90 is source 'all(.reasons | index("unconfirmed") | not)' holds
	sleep 5
	is worker-0 'any(.name == "job")' pins || broken "the pin has ended"
	said=$(timeout -s KILL 30 cmp "$W/job/second" "$W/expected" 2>&1) || bug "no hold was broken and no store lost, but the pin's read gave: ${said:-no answer in 30 s}"
	held "the evacuated pin reads"
}
