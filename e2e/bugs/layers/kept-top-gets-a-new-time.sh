#!/bin/bash
# DIR keeps modification times. Here `make` builds a list that depends on its directory, which is the view's top, and the next
# job asks whether that is up to date. In the control the directory is below the top.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
btrfs_source 300M
install -d -o $ADA -g $ADA "$DATA/p"
printf 'list: .\n\tls >list\n' >"$DATA/p/Makefile"
site
control && flags=(--pin trial) dir=p || flags=(--pin trial --subtree p) dir=.
before=$(job "cd $dir; make -s; make -q; stat -c %y ." "${flags[@]}") || broken "the first job failed"
sleep 1
after=$(job "cd $dir; stat -c %y .; make -q || echo 'and make would build again'" "${flags[@]}") || broken "the second job failed"
[ "$before" = "$after" ] || bug "the job left the directory with the time $before; the next found ${after//$'\n'/, }"
held "the directory has kept its time"
