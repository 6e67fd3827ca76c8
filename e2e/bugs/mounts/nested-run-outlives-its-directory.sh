#!/bin/bash
# In `farsnap shell`, a user starts `nohup farsnap run --at "$FARSNAP_ROOT" --pin "$FARSNAP_PIN" ... &` and leaves. The shell removes its
# temporary directory, which takes the job's view. That `run` doesn't watch, so the job finds no files and succeeds. Breaks B1, TREE1, MOUNT2.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../clients/common.bash"
btrfs_source
touch "$DATA"/shard-{1..3}
up --source "btrfs:$DATA" --workers 1 --catalogs 1 --stores 1
mkdir -m 1777 "$W/out"
cp "$FARSNAP" "$W/out/farsnap"
cd "$W/out" || broken "no directory"
on_exit "touch $W/out/go"

cat >job.py <<'PY'
import glob, os, sys, time
def count():
    print(len(glob.glob(os.environ["FARSNAP_ROOT"] + "/shard-*")), flush=True)
count()
for _ in range(600):
    if not os.path.exists(sys.argv[1]):
        time.sleep(0.1)
count()
PY
at=()
! control || at=(--at "$W/at")
as_user env PATH="$W/out:/usr/bin:/bin" TMPDIR="$W/out" SHELL=/bin/sh farsnap shell "${at[@]}" <<END || broken "the shell failed"
cd $W/out
(nohup farsnap run --at "\$FARSNAP_ROOT" --pin "\$FARSNAP_PIN" -- python3 job.py go >counts 2>said; echo \$? >status) &
until [ -s counts ]; do sleep 0.1; done
END
sleep 3
touch go
within 60 test -s status || broken "the job didn't end"
[ "$(cat status)" = 0 ] || held "the job failed: $(cat said)"
[ "$(xargs <counts)" = "3 3" ] || bug "the job listed its top twice, counted '$(xargs <counts)' files, and ended with status 0"
held "the job kept its tree"
