#!/bin/bash
# A read gives its snapshot's bytes (B3, CHECK2). A worker's disk caches a wrong block of d25255d's just after the upgrade. The stores
# evict it before their recheck gets there. Once that has ended, new jobs on that worker must read right. The control evicts nothing.
#   FARSNAP_OLD=PATH   the earlier release, already built
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../helpers/restores.bash"
wrong_block
must view old 0
upgrade
mkdir "$W/cache" && printf "[agent.disk]\ndirs = ['%s']\ncapacity = '200 MB'\n" "$W/cache" >>"$LAB/worker-0.toml"
must lab link cut >/dev/null
each start all
timeout -s KILL 30 cat "$W/old/version" >/dev/null 2>&1
sleep 5
control || LIMIT=30 on worker-0 evict "$W/old/version" >/dev/null || broken "evict"
must lab link heal >/dev/null
must within 90 sound
each kill worker-0 && each start worker-0
[ "$(seen 1)" = 2 ] || broken "the stores still have the wrong block"
got=$(seen 0)
[ "${got:-2}" = 2 ] || bug "the recheck has ended and the agent has restarted, but a new job on that worker reads '$got' for '2'"
held "both workers read the right bytes"
