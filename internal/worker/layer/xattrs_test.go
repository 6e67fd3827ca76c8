package layer

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/testenv"
)

func TestAUsersXattrsAreKept(t *testing.T) {
	testenv.NeedPrograms(t, "setfattr", "getfattr")
	const describe = "find . | sort | xargs getfattr -h -d -e hex"
	for _, hasXattrs := range []bool{true, false} {
		s := newSite(t)
		if !hasXattrs {
			require.NoError(t, unix.Mount("plain", s.keep, "ramfs", 0, ""))
			t.Cleanup(func() { assert.NoError(t, unix.Unmount(s.keep, unix.MNT_DETACH)) })
		}
		w := s.worker()
		shell(t, s.view, "mkdir d e; echo old | tee f >d/g; setfattr -n user.source -v 1 . d e f d/g")
		for _, script := range []string{
			"mkdir new; touch a; ln a b; setfattr -n user.job -v 2 . a new f e; setfattr -n user.empty a; echo more >>d/g",
			"setfattr -x user.source . d f; setfattr -x user.job new; setfattr -n user.job -v 3 b; rm d/g; touch d/g; chmod 400 a",
			"for n in 1 2 3; do setfattr -n user.big$n -v $(head -c 60000 /dev/zero | tr '\\0' $n) a e; done; touch d/h",
			"setfattr -x user.job .; rm a b; touch a",
		} {
			assert.Equal(t, w.job(script+"; "+describe), w.job(describe), script)
			if hasXattrs && shell(t, s.keep, "ls b 2>/dev/null || true") == "b" {
				assert.Contains(t, shell(t, s.keep, "getfattr -d f"), `user.job="2"`)
			}
		}
	}
}
