#!/bin/bash
# A replaced catalog node that comes back has nothing released (CAT20, PIN1). A site's only node is moved while the source is down. The old machine then boots, with the new
# one and the agent down. The source is over its budget, so the old node ends the job's pin, and its hold goes. In the control the budget is large.
#   BY=worker   the budget is large, and a worker that never heard of the move calls the old node
#   STORES=2    a second store moves with the node, so that the old machines can evacuate
#   MOVED=no    its twin: nothing is moved, and the job's worker has died. The old machines see no difference, and here the hold must go
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
NET=127.$((RANDOM % 100 + 130)).$((RANDOM % 250 + 1))
mkdir "$W"/{etc,var,pid}
budget="1 MB" && { control || [ "${BY:-}" = worker ]; } && budget="200 MB"
nodes=n1 old=old-n1
[ "${STORES:-1}" = 1 ] || nodes="n1 n2" old="old-n1 old-n2"
# layout ADDRESS DIR: describes the site with its node there.
layout() {
	local second=
	[ "$nodes" = n1 ] || second=", { name = 'n2', machine = 'm2', address = '$NET.1$1', dir = '$W/var/$2/n2', store = '1 GB' }"
	cat >"$W/sites.toml" <<-END
		source = { address = "$NET.1", dir = "$W/var/source", interval = "24h", hold_budget = "$budget", btrfs = { subvolume = "$DATA" } }
		destination = { look_ahead = false, pin_lifetime = "10s" }
		node = [{ name = "n1", machine = "m1", address = "$NET.$1", dir = "$W/var/$2/n1", catalog = true, store = "1 GB" }$second]
		worker = [{ name = "w1", dir = "$W/var/w1", peer_listen = "off" }, { name = "w2", dir = "$W/var/w2", peer_listen = "off" }]
	END
	must "$FARSNAP" init "$W/sites.toml" --dir "$W/deployment" --overwrite >/dev/null
}
at() { FARSNAP_CONFIG=$W/etc/$1/farsnap.toml timeout -k 5 60 "$FARSNAP" "${@:2}"; }
start() {
	for m; do
		case $m in source) verb=source ;; w*) verb=agent ;; *) verb=node ;; esac
		background "$FARSNAP" $verb --config "$W/etc/$m/farsnap.toml" >>"$W/$m.log" 2>&1
		echo $! >"$W/pid/$m" && disown
	done
}
deploy() { for m; do must cp -rpT "$W/deployment/machines/$m" "$W/etc/$m"; done && start "$@"; }
stop() { for m; do kill "$(cat "$W/pid/$m")" && must within 30 gone "$(cat "$W/pid/$m")"; done; }
on_exit 'at w1 agent --stop; at w2 agent --stop'

btrfs_source 500M
fill "$DATA/file" 8M && cp "$DATA/file" "$W/expected"
layout 11 old && deploy source $nodes w1 w2
must within 60 at w1 wait >/dev/null 2>&1
mkdir "$W/job" && must at w1 mount "$W/job" --pin job >/dev/null
fill "$DATA/file" 8M && must at source snapshot --wait >/dev/null

stop source $nodes w1 w2
for n in $nodes; do must cp -a "$W/etc/$n" "$W/etc/old-$n"; done
if [ "${MOVED:-}" != no ]; then
	must cp -a "$W/var/old" "$W/var/new"
	layout 12 new && deploy $nodes w1
	sleep 15
	stop $nodes w1
fi
start $old source
control || [ "${BY:-}" != worker ] || start w2
sleep 60
if [ "${MOVED:-}" = no ]; then
	within 60 eval 'at source holds --json | jq -e "length > 0 and all(.number != 1)" >/dev/null' || bug "a dead worker's hold stays"
	held "a dead worker's hold went"
fi
stop $old
start $nodes w1
must within 30 eval 'at w1 pins --json >"$W/pins" 2>/dev/null'
grep -q '"job"' "$W/pins" || broken "the pin has ended at the new node"
reads "$W/job/file" "$W/expected" 30 || bug "a live pin's read gave: $WHY"
held "the job read its file"
