#!/bin/bash
# Adding a reader needs no pause of replication (TEAM2). The only reader starts with an empty source.dir, and its first copy takes minutes:
# a slow way to the taker stands in for a huge tree. The site publishes a snapshot meanwhile. In the control that reader stays off.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
snapshots_source 1G
python3 -c '
import os, sys
for _ in range(30000):
    open(f"{sys.argv[1]}/{os.urandom(40).hex()}", "w").close()' "$DATA"
take 1
small_up --source "directory:$SNAPS/*" --readers 1
must within 60 all_have 1
background python3 -c '
import socket, sys, threading, time
def pass_on(a, b):
    try:
        while data := a.recv(2000):
            b.sendall(data)
            time.sleep(len(data) / 20000)
    except OSError:
        pass
    b.close()
server = socket.create_server(("127.0.0.1", 0))
print(server.getsockname()[1], flush=True)
host, port = sys.argv[1].split(":")
while True:
    near, far = server.accept()[0], socket.socket()
    far.connect_ex((host, int(port)))
    for ends in (near, far), (far, near):
        threading.Thread(target=pass_on, args=ends).start()' "$(sed -n "s/^listen = '\(.*\)'/\1/p" "$LAB/source.toml" | head -n 1)" >"$W/port"
disown
must within 10 test -s "$W/port"
lab wipe reader-0 && lab kill source
must sed -i -e '/^peer_advertise/d' -e "/^\[source\]/a peer_advertise = '127.0.0.1:$(cat "$W/port")'" "$LAB/source.toml"
must lab start source
control || must lab start reader-0
sleep 5
fill "$DATA/file" && take 2
LIMIT=40 snap >/dev/null 2>&1 || bug "no snapshot came in 40 s; status has the problems '$(problems)'"
held "the snapshot was applied"
