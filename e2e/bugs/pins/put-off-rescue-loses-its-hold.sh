#!/bin/bash
# Within one pin lifetime, the catalog node and source.dir are each lost several times. While the source has holds that its catalog doesn't
# know, it asks for no rescue of an evacuated pin. The hold that the pin had reached then becomes unknown too, and goes with the
# doubts, though it alone has some of the pin's files. Breaks PIN1, CAT8. The control leaves out the first loss of source.dir.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../history/common.bash"
btrfs_source
fill() { head -c 4M /dev/urandom >"$DATA/$1"; }
lose() { each wipe "$1" && each start "$1" && within 60 eval '[ -n "$(shown 1)" ]' && sleep 1; }
up --source "btrfs:$DATA" --hold-budget 1MB --catalogs 1 --rtt 2ms --pin-lifetime 30s
lose catalog-0
publish 2
lose catalog-0 # The source still holds snapshot 1, whose tree the site now lacks.
control || lose source

fill first && fill second && cp "$DATA/second" "$W/expected" && publish 3
must view job 0 --pin job
pinned=$(on worker-0 pins --json | jq 'first(.[] | select(.name == "job") | .snapshot.number)')
fill first && publish 4
must within 60 is source "all(.number != $pinned)" holds
lose catalog-0
fill second && publish 5
lose catalog-0
lose source
must within 90 is source 'all(.reasons | index("unconfirmed") | not)' holds
sleep 5
is worker-0 'any(.name == "job")' pins || broken "the pin has ended"
said=$(timeout -s KILL 30 cmp "$W/job/second" "$W/expected" 2>&1) || bug "no hold was broken and no store lost, but the pin's read gave: ${said:-no answer in 30 s}"
held "the evacuated pin reads"
