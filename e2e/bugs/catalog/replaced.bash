# shellcheck shell=bash
# A site whose only catalog node is replaced. Source it after ../recovery/common.bash.
btrfs_source
up --source "btrfs:$DATA" --catalogs 1 --workers 1 --rtt 2ms --pin-lifetime 15s
start_node() { background "$FARSNAP" node --config "$1" >>"$LAB/logs/${1##*/}.log" 2>&1; }
fill() { head -c 300K /dev/urandom >"$DATA/file"; }

# replace_catalog [STORE...]: starts an empty catalog node, $NEW, at other addresses, and then the stores and the worker.
# Those stores get other addresses too. $W/old.toml is the old node's config.
replace_catalog() {
	local who address
	for who in "$@" catalog-0; do
		sed '/^\[status\]/,$d' "$LAB/$who.toml" >"$W/old.toml"
		for address in $(sed -n "s/^[a-z_]*listen = '\(.*\)'/\1/p" "$W/old.toml"); do
			must sed -i "s/$address/${address%:*}:$((${address#*:} + 200))/" "$LAB"/*.toml
		done
	done
	must sed -i "s|data/catalog-0|data/new|" "$LAB/catalog-0.toml"
	must sed -i '/^\[status\]/,$d' "$LAB/catalog-0.toml"
	start_node "$LAB/catalog-0.toml"
	NEW=$!
	each start $STORES worker-0
}

judge_the_pin() {
	local said
	is worker-0 'any(.name == "job")' pins || broken "the pin has ended"
	said=$(timeout -s KILL 30 cmp "$W/job/file" "$W/expected" 2>&1) || bug "the pin lives, but its snapshot was released, and its read gave: ${said:-no answer in 30 s}"
	held "the pin's file reads"
}
