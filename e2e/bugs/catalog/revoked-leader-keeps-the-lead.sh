#!/bin/bash
# The leading catalog node is revoked, and a firewall refuses new connections to its port for consensus. The others can't see
# its certificate afresh, so they follow it on the connections that they have. Breaks CAT17, and "a revoked catalog node loses its vote".
# The control has no firewall.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
up --source synthetic:1k --stores 1 --workers 1 --rtt 5ms
mkdir -p "$W/deployment/ca"
must cp -a "$LAB"/certs/{ca.crt,ca.key,revoked.crl,issued} "$W/deployment/ca"
declare -A way
shape peers 0 0
for node in catalog-0 catalog-1 catalog-2; do
	front=$(sed -n "s/^peer_listen = '\(.*\)'/\1/p" "$LAB/$node.toml")
	back=${front%:*}:$((${front#*:} + 200))
	must within 30 votes $node
	lab kill $node
	background python3 "$(dirname "$0")/proxy.py" "$front" "$back" "$W/peers.shape"
	way[$node]=$!
	disown
	must cp "$LAB/certs/revoked.crl" "$W/$node.crl"
	sed -i -e '/^peer_advertise/d' -e "s/^peer_listen = .*/peer_listen = '$back'\npeer_advertise = '$front'/" \
		-e "s,^revoked = .*,revoked = '$W/$node.crl'," "$LAB/$node.toml"
	must lab start $node
	must within 30 votes $node
done
must snap >/dev/null
revoked=$(leader)
sleep 6

must "$FARSNAP" cert revoke "$revoked" --dir "$W/deployment" >/dev/null
control || must kill -USR1 "${way[$revoked]}"
must cp "$W/deployment/ca/revoked.crl" "$LAB/certs/revoked.crl"
for node in catalog-0 catalog-1 catalog-2; do
	[ $node = "$revoked" ] || must cp "$W/deployment/ca/revoked.crl" "$W/$node.crl"
done
sleep 5

LIMIT=${WAIT:-45} snap >/dev/null 2>&1 || bug "no snapshot was applied in ${WAIT:-45} s after $revoked was revoked: $(problems)"
out() { grep -qs "turning away.*$revoked" "$LAB"/logs/catalog-?.log; }
within 20 out || bug "$revoked is revoked, and nobody has taken its vote"
held "$(leader) leads in place of $revoked"
