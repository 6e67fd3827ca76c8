#!/bin/bash
# With the agent down, a waiting process gets a signal that it catches, as Python does Ctrl-C. SIGTERM then no longer ends it.
# Breaks MOUNT9. In the control it gets only SIGTERM.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
touch "$DATA/file"
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1
must view at 0
lab kill worker-0

background python3 -c 'import os, signal, sys; signal.signal(signal.SIGUSR1, print); os.stat(sys.argv[1])' "$W/at/file"
waiter=$!
within 30 grep -q request_wait_answer "/proc/$waiter/stack" || broken "the process doesn't wait"
control || { kill -USR1 $waiter && sleep 1; }
kill $waiter
within 20 gone $waiter || bug "the process lives 20 s after SIGTERM"
held "SIGTERM ended it"
