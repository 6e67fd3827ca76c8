#!/bin/bash
# The copy that was published last is the newest, unless its name has an earlier date (DIR14). After one that is named by Unix time, as in
# the recipe, one is named by the same day's date. In the control it has the time too. ca881442 passes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/common.bash"
copies_source
echo 1 >"$DATA/version" && publish "$(date +%s.%N)"
small_up --source "directory:$COPIES/*"
sleep 1
if control; then form=%F_%H%M%S; else form=%F; fi
echo 2 >"$DATA/version" && publish "$(date -u "+$form")"
said=$(snap 2>&1) && head_is 2 || bug "the later copy was refused: ${said//$W\//}"
held "the later copy was adopted"
