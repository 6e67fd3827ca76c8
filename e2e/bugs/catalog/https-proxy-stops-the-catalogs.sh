#!/bin/bash
# The catalog nodes start with HTTPS_PROXY in their environment. All of farsnap's own calls ignore it, but etcd sends its
# consensus to the proxy, which serves only the web. No majority forms, and no job starts. Breaks CAT5, PIN16, OPS1.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare --net "$0" "$@"
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
must ip link set lo up
must ip address add 192.0.2.1/32 dev lo # Go never sends a loopback address to a proxy.
up --source synthetic:1000 --stores 1 --workers 1 --rtt 1ms
must job_starts 30

# A site's web proxy, which refuses other ports as most do.
background python3 -c '
import socket, sys
server = socket.create_server(("127.0.0.1", 3128))
while True:
    conn, _ = server.accept()
    print(conn.recv(4096).split(b"\r")[0].decode(), flush=True)
    conn.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
    conn.close()' >"$W/proxy.log"
disown

for n in 0 1 2; do
	lab kill "catalog-$n"
	sed -i -E "s/^(peer_listen|peer_advertise) = '[0-9.]+:/\1 = '192.0.2.1:/" "$LAB/catalog-$n.toml"
done
control || export HTTPS_PROXY=http://127.0.0.1:3128
start_catalogs 0 1 2
unset HTTPS_PROXY

if ! job_starts 60; then
	grep -qi proxy "$W/start.log" && held "the nodes refuse to start, and name the proxy"
	bug "no job started in 60 s with all three catalog nodes up. The proxy got $(wc -l <"$W/proxy.log") requests, like \"$(head -1 "$W/proxy.log")\"." \
		"Nodes: $(states). Status: $(problems)"
fi
held "a job started, and the proxy got $(wc -l <"$W/proxy.log") requests"
