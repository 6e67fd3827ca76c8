#!/bin/bash
# A directory source is stopped, and a backup of source.dir is unpacked over it without emptying it first. The driver gets its old list
# of holds, and the catalog stays new, so no recovery begins. Live pins give EIO, though their copies are whole. Breaks PIN1, READ2, SRC2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
mkdir "$W/copies"
publish() { mkdir "$W/copies/.new" && echo "$1" >"$W/copies/.new/version" && finish "$W/copies/.new" "$W/copies/$1"; }
publish 1
describe_copies "$W/copies"
node n1 11 "$BOTH" && worker w1
init && deploy source n1 w1
must at w1 wait >/dev/null
stop source && must tar -cf "$W/backup.tar" -C "$W/var" source && start source && sleep 2
for n in 2 3; do publish $n && must snapshot && must at w1 pin p$n >/dev/null; done
publish 4 && must snapshot
sleep 3

stop source
! control || rm -r "$W/var/source"
must tar -xf "$W/backup.tar" -C "$W/var"
start source
sleep 15
gone "$(cat "$W/pid/source")" && held "the source refuses to start: $(tail -n 1 "$W/log/source.log")"
publish 5
LIMIT=30 snapshot 2>/dev/null && replicates=yes
got=$(for n in 2 3; do LIMIT=30 plainly at w1 run --pin p$n --at "$W/at" -- cat "$W/at/version" | sed 's/.*: //'; done | paste -sd' ')
[ "$got" = "2 3" ] && [ -n "${replicates:-}" ] || bug "the pins give '$got', and a new snapshot is applied: ${replicates:-no}. Status: $(problems n1 | sed "s|$W/||g" | paste -sd' ')"
held "the pins can be read, and replication goes on"
