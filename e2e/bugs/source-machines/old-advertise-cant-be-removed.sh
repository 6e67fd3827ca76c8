#!/bin/bash
# After a change of the taker's `advertise`, the operator runs `handover` there and removes the old address (TEAM9).
# Here the old address still leads to the same machine, as an earlier host name or a second interface does. In the control it is dead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../source/common.bash"
copies_source
fill "$DATA/file" && publish 1001
small_up --source "directory:$COPIES/*" --readers 1
must within 30 all_have 1
new=$(sed -n "s/^listen = '\(.*\)'/\1/p" "$LAB/source.toml" | head -n 1)
old=${new%:*}:$((${new#*:} + 150))
background python3 -c '
import socket, sys, threading
address = lambda text: (text.split(":")[0], int(text.split(":")[1]))
def pipe(a, b):
    try:
        while data := a.recv(1 << 16): b.sendall(data)
        b.shutdown(socket.SHUT_RDWR)
    except OSError: pass
server = socket.create_server(address(sys.argv[1]))
while True:
    near = server.accept()[0]
    try: far = socket.create_connection(address(sys.argv[2]))
    except OSError: near.close(); continue
    for pair in (near, far), (far, near): threading.Thread(target=pipe, args=pair, daemon=True).start()' "$old" "$new"
alias=$!
disown
advertise() {
	lab kill source
	must sed -i -e '/^peer_advertise/d' -e "s/^advertise = .*/advertise = '$1'/" "$LAB/source.toml"
	must lab start source
	must on source handover >/dev/null
}
advertise "$old"
! control || kill -9 $alias
advertise "$new"
remove() { said=$(on source machines remove "$old" 2>&1); }
within 30 remove || bug "$said"
held "the old address was removed"
