#!/bin/bash
# later-mapping-misses-the-jobs-own-write, in a program that writable.md names. One connection opens a database with mode=ro and mmap_size,
# another commits, and the first then queries. It must get the new rows, or fail. The control runs in a plain directory.
# Cause: overlayfs maps the file that a descriptor was opened on.
. "$(dirname "$0")/../lib.sh"
btrfs_source 300M
must python3 - "$DATA/db" <<'END'
import sqlite3, sys
c = sqlite3.connect(sys.argv[1])
c.execute("create table t(label)"); c.executemany("insert into t values(?)", [("old",)] * 2000); c.commit()
END
cat >"$W/work.py" <<'END'
import sqlite3
reader = sqlite3.connect("file:db?mode=ro", uri=True)
reader.execute("pragma mmap_size=268435456")
writer = sqlite3.connect("db")
writer.execute("update t set label = 'new'"); writer.commit()
print(reader.execute("select label, count(*) from t group by 1").fetchall())
END
up --source "btrfs:$DATA" --catalogs 1 --stores 1 --workers 1 --rtt 2ms
control && where=$DATA || where=$W/at
got=$(on worker-0 run --at "$W/at" --writable -- sh -c "cd $where && python3 $W/work.py" 2>&1) || held "the job failed: ${got##*$'\n'}"
[ "$got" = "[('new', 2000)]" ] || bug "after the commit the query gave $got, and the job exited with 0"
held "the query saw the commit"
