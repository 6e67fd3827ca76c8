#!/bin/bash
# A catalog node needs cache_size plus 1.5 GiB of memory. Three users' jobs each repeat one `keep --from`, with a list that
# is within the limit and never changes. Each call costs every catalog node 3 MB more of memory and 6 MB of disk, for thousands
# of calls. The control repeats a `keep` of the list's directory. Needs 4.5 GB of disk, and 3 GB of memory.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/rules.bash"
btrfs_source 500M
mkdir "$DATA/set"
# These compress to 3 MB, as do 90,000 files that are named by their SHA-256.
python3 - "$DATA" >"$W/list" <<-'END'
	import base64, os, sys
	for _ in range(16000):
	    name = "set/" + base64.urlsafe_b64encode(os.urandom(186)).decode()
	    open(f"{sys.argv[1]}/{name}", "w").close()
	    print(name)
END
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
must lab kill catalog-0
must sed -i -e '/^ *cache_size/d' -e "/^ *\[node.catalog\]/a cache_size = '64 MiB'" "$LAB/catalog-0.toml"
must lab start catalog-0
allowed=$((64 + 1536))
memory() { awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/$(pid catalog-0)/status"; }

what=(--from "$W/list") && ! control || what=(set)
before=$(memory)
repeat() {
	local n
	for ((n = 0; n < 230 && $(memory) < allowed * 9 / 8; n++)); do
		as "$1" worker-0 keep "${what[@]}" >/dev/null 2>&1 && echo >>"$W/calls"
	done
	as "$1" worker-0 keep --remove "${what[@]}" >/dev/null 2>&1
}
users=()
for user in 1001 1002 1003; do background repeat $user && users+=($!); done
wait "${users[@]}" || broken "no rule was made"
calls=$(wc -l <"$W/calls")
within 20 eval '[ "$(memory)" -le $allowed ]' ||
	bug "after $calls calls, and with no rule left, the node has gone from $before to $(memory) MiB, of $allowed allowed, and node.dir has $(du -sm "$LAB/data/catalog-0" | cut -f1) MiB"
held "the node has $(memory) MiB after $calls calls"
