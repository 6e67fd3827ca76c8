#!/bin/bash
# A machine has two stores, each at another of its addresses, and a second machine has one. A pin is evacuated and the first
# machine is lost, which takes both copies of a third of the files. In the control its stores give the same address.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/deployed.bash"
refused() { broken "$*"; }
btrfs_source 400M
fill "$DATA/in" 60 300K
sums "$DATA/in" >"$W/sums"
describe "hold_budget = '1 MB'
[source.btrfs]
subvolume = '$DATA'"
machine 1 2
machine 2 1
control || sed -i "s/$NET.11:27402/$NET.99:27402/" "$W/sites.toml"

# The second machine has a kernel of its own.
cat /proc/sys/kernel/random/uuid >"$W/boot_id"
cat >"$W/on-its-machine" <<-END
	#!/bin/sh
	case "\$*" in "node "*/m2-*) exec unshare -m sh -c 'mount --bind $W/boot_id /proc/sys/kernel/random/boot_id && exec "\$@"' sh "$FARSNAP" "\$@" ;; esac
	exec "$FARSNAP" "\$@"
END
chmod +x "$W/on-its-machine"
FARSNAP=$W/on-its-machine
deploy
must settle 3 at cat
must mount_at job w0 --pin job

fill "$DATA/in" 60 300K
must at source snapshot --wait >/dev/null
must within 90 released 1 at source
must settle 3 at cat
lose_machine 1
n=$(good "$W/job/in" "$W/sums" 60)
[ "$n" = 60 ] || bug "after one machine of two was lost, $n of 60 evacuated files read"
held "all 60 files read after one machine was lost"
