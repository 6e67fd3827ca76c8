#!/bin/bash
# The source gets a new key, and the old certificate is revoked, as the manual says. Its status page goes on calling the daemon
# with the old one, so until a restart it shows nothing, and says that the source is down. Breaks SEC14, OPS1.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/daemons.bash"
up --source synthetic:1000 --catalogs 1 --stores 1 --workers 1 --rtt 1ms
says_down() { page source | grep -o 'no report from the source[^<]*'; }
[ -n "$(page source)" ] && ! says_down || broken "the page doesn't work to begin with"

deployment "$W/deployment" source
must cert "$W/deployment" issue source
must cp "$W/deployment/machines/source/machine.key" "$LAB/certs/source.key"
must cp "$W/deployment/machines/source/machine.crt" "$LAB/certs/source.crt"
must within 15 grep -q 'using a new certificate' "$LAB/logs/source.log"
if ! control; then
	must cert "$W/deployment" revoke --superseded source
	must cp "$W/deployment/ca/revoked.crl" "$LAB/certs/revoked.crl"
fi
sleep 10
must snap >/dev/null # The source itself is well.
works() { ! says_down >"$W/said"; }
within 30 works || bug "40 s after the change, the page of a working source says: $(head -1 "$W/said")"
held "the page reports on the source"
