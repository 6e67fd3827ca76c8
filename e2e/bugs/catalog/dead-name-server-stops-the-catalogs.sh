#!/bin/bash
# Nodes have host names, and the first of two name servers stops answering, so a look-up takes the usual 5 s. etcd gives
# a dial 2.5 s, look-up included. Catalog nodes that restart never join again, and no job starts. Breaks CAT2, CAT5, PIN16.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net --mount --propagation slave "$0" "$@"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
must ip link set lo up
up --source synthetic:1000 --stores 1 --workers 1 --rtt 1ms
host=$(lab_host)

background python3 "$(dirname "$0")/dns.py" 127.0.0.61 "$host"
first=$!
disown
background python3 "$(dirname "$0")/dns.py" 127.0.0.62 "$host"
disown
printf 'nameserver 127.0.0.61\nnameserver 127.0.0.62\n' >"$W/resolv.conf"
must mount --bind "$W/resolv.conf" /etc/resolv.conf # in this script's own namespace
resolves() { timeout 30 getent hosts node0.site.test >/dev/null; }
must within 10 resolves

# Names for both of each catalog node's ports, as `farsnap init` writes them when it is given host names.
for n in 0 1 2; do
	lab kill "catalog-$n"
	config=$LAB/catalog-$n.toml
	sed -i -E -e '/^(peer_)?advertise/d' -e "/^\[node\]/,/^\[status\]/s/^(peer_)?listen = '$host:([0-9]+)'/&\n\1advertise = 'node$n.site.test:\2'/" "$config"
done
start_catalogs 0 1 2
must job_starts 60
must within 30 all_vote

control || kill -STOP "$first"
must resolves
for n in 0 1 2; do lab kill "catalog-$n"; done
start_catalogs 0 1 2
began=$SECONDS
job_starts 120 || bug "no job started in 120 s with all three catalog nodes up, and names resolving. Nodes: $(states). Status: $(problems)"
held "a job started $((SECONDS - began)) s after the restart"
