#!/bin/bash
# All three catalog nodes restart, and the others can't reach one's port for consensus, as when its firewall comes up with the boot.
# That one has the newest log, so it founds, and keeps the turn though nobody can join. No job starts. Breaks CAT2, CAT5, CAT17.
# In the control the cut node has an older log.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../catalog/common.bash"
up --source synthetic:1k --stores 1 --workers 1 --rtt 5ms
cut=catalog-0
for node in catalog-0 catalog-1 catalog-2; do must within 30 votes $node; done
if control; then
	lab kill $cut
	must within 30 job_starts 20
fi
sleep 2
for node in catalog-2 catalog-1 catalog-0; do lab kill $node; done

peer=$(sed -n "s/^peer_listen = '\(.*\)'/\1/p" "$LAB/$cut.toml")
sed -i -e '/^peer_advertise/d' -e "s/^peer_listen = .*/peer_listen = '${peer%:*}:$((${peer#*:} + 200))'\npeer_advertise = '$peer'/" "$LAB/$cut.toml"
for node in catalog-0 catalog-1 catalog-2; do must lab start $node; done
within "${WAIT:-120}" job_starts 20 || bug "no job has started in ${WAIT:-120} s, with all three nodes up and two sound; status: $(problems catalog-1)"
held "a job started with $cut cut off"
