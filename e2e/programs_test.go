package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv"
)

// debianPython has Debian's numpy, whichever python3 comes first in the PATH.
const debianPython = "/usr/bin/python3"

// Without disk_util, fio doesn't complain of loop devices that vanish as it looks through /sys/block.
const fioJob = `fio --disk_util=0 --name=data --size=16m --bsrange=4k-128k --rw=randwrite --verify=crc32c --verify_state_save=0 --output="$2/log"`

// Each script runs in a directory of its own, which make has filled. $2 is
// somewhere to write, and $3 is the program in testdata/parquet.
var programs = map[string]struct{ make, use string }{
	"git": {
		`git init -q; for i in 1 2 3 4; do seq ${i}00000 >n; git add n; git -c user.name=t -c user.email=t@example.com commit -qm $i; [ $i != 2 ] || git gc -q; done`,
		`git fsck --full --strict; git log --stat --format=%H`,
	},
	"tar":  {oddFiles, `tar -c --sort=name --xattrs --acls --format=posix --pax-option=exthdr.name=x,delete=atime . | sha256sum`},
	"find": {oddFiles, `find . -printf '%p %y %m %U %G %s %T@ %C@ %l\n' -type f -printf '%n %p\n' | sort`},
	"du":   {oddFiles, `du -lak . | sort; du -sk .; du -sb .`},
	"cp": {
		oddFiles,
		`cp -a . "$2/copy"; cd "$2/copy"; find . -printf '%p %y %m %U %n %T@ %l\n' -type f -exec sha256sum {} + | sort`,
	},
	"sqlite": {
		`sqlite3 db 'create table t(k, v); insert into t select value, randomblob(200) from generate_series(1, 30000); create index i on t(v)'`,
		`sqlite3 -readonly db 'pragma integrity_check; select k from t order by v limit 20'
		sqlite3 -readonly db 'pragma mmap_size=100000000; select sum(k), hex(max(v)) from t'`,
	},
	"numpy": {
		debianPython + ` -c 'import numpy; numpy.save("a", numpy.random.rand(2000, 1000))'`,
		debianPython + ` -c 'import numpy; a = numpy.load("a.npy", mmap_mode="r"); print(a[::97, 5].sum(), a.sum())'`,
	},
	"parquet": {`"$3" write table`, `"$3" read table`},
	"program": {`cp /usr/bin/sha256sum .; printf '#!/bin/sh\n./sha256sum sha256sum\n' >script; chmod +x script`, `./script`},
	"fio": {
		fioJob + ` --do_verify=0`,
		`for engine in psync mmap; do ` + fioJob + ` --rw=randread --readonly --ioengine=$engine; grep -o 'err= 0\| io=[^ ]*' "$2/log"; done`,
	},
}

const oddFiles = `mkdir -p d/e empty; head -c 3000000 /dev/urandom >d/big; ln d/big d/e/link; ln -s ../big d/e/symlink; : >zero
	echo inline >'a b'; truncate -s 9M sparse; echo end >>sparse; mkfifo fifo; chown 4242:4243 zero; chmod 2750 d/e
	touch -d '1999-01-02 03:04:05.123456789' zero`

func TestProgramsGiveTheSameResultsAsAtTheSource(t *testing.T) {
	s := newSite(t)
	testenv.NeedPrograms(t, "git", "sqlite3", "fio", debianPython)
	parquet := filepath.Join(t.TempDir(), "parquet")
	shell(t, `go build -C testdata/parquet -o "$1"`, parquet)
	in := func(t *testing.T, dir, script string) string {
		return shell(t, `cd "$1"; `+script, dir, t.TempDir(), parquet)
	}
	for name, p := range programs {
		require.NoError(t, os.Mkdir(s.live(name), 0o755))
		in(t, s.live(name), p.make)
	}
	snapshot := filepath.Join(s.btrfs.Mount, "truth")
	s.btrfs.Btrfs("subvolume", "snapshot", "-r", s.btrfs.Subvolume, snapshot)
	s.up()
	mount := s.mount("worker-0", "--look-ahead")
	for name, p := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			want := in(t, filepath.Join(snapshot, name), p.use)
			require.NotEmpty(t, want)
			assert.Equal(t, want, in(t, filepath.Join(mount, name), p.use))
		})
	}
}

func TestRunImportsNumpyFromTheMount(t *testing.T) {
	s := newSite(t)
	testenv.NeedPrograms(t, debianPython)
	shell(t, `cp -aL "$($1 -c 'import numpy; print(numpy.__path__[0])')" "$2"`, debianPython, s.btrfs.Subvolume)
	s.up()
	at := t.TempDir()
	const script = `import sys; sys.path.insert(0, sys.argv[1]); import numpy
print(numpy.random.mtrand.__file__.startswith(sys.argv[1]), numpy.linalg.det(numpy.eye(3) * 2).round())`
	assert.Equal(t, "True 8.0\n", s.Run("worker-0", "run", "--at", at, "--look-ahead", "--", debianPython, "-c", script, at))
}
