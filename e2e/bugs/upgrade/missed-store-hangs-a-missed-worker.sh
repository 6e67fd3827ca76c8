#!/bin/bash
# One store of three and one agent miss the upgrade from ca881442. `status` must name that agent, and once it is restarted its mount must read
# every cold file, though the store is still refused. In the control the store is stopped instead.
#   FARSNAP_OLD=PATH   ca881442, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../operator/common.bash"
use_release ca881442
btrfs_source 500M
mkdir "$DATA/d" && apart "$DATA/d" 60 && files "$DATA/d" 60 300000
describe "$DATA" && node c1 11 "$CATALOG" && node s1 21 "$STORE" && node s2 22 "$STORE" && node s3 23 "$STORE" && worker w1
init && deploy source c1 s1 s2 s3 w1
must at w1 wait >/dev/null
must settle c1
must mount_at job w1

FARSNAP=$TESTED
stop source && start source
stop c1 s1 s2 && start c1 s1 s2
! control || stop s3
must within 60 snapshot # The source may have yet to listen.
names_the_agent() { problems c1 | grep -q '"w1" at .* speaks protocol v2'; }
within 60 names_the_agent || bug "status doesn't name the agent that is refused: $(problems c1)"
stop w1 && start w1
timeout -s KILL 35 diff -r "$W/job/d" "$DATA/d" || bug "with the source and two stores of three serving, cold reads gave status $?; $(problems c1 | grep -o 'meanwhile the other stores serve its share')"
held "the worker read every file"
