package source

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestALedgerOnADiskThatWasMountedAgainMayBeOld(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 256<<20)
	s := &daemon{cfg: &config.Source{Dir: fs.Subvolume}}
	require.NoError(t, s.saveLocked(&pb.SourceLedger{Highest: 3}))
	ledger, err := loadLedger(s.cfg.Dir)
	require.NoError(t, err)
	require.True(t, isOriginal(s.cfg.Dir, ledger))
	if !hasUniqueMountIDs(t) {
		t.Skip("before Linux 6.8 a new mount can have the old one's id")
	}
	fs.Remount()
	require.False(t, isOriginal(s.cfg.Dir, ledger))
}

func hasUniqueMountIDs(t *testing.T) bool {
	var st unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, "/", 0, unix.STATX_MNT_ID_UNIQUE, &st))
	return st.Mask&unix.STATX_MNT_ID_UNIQUE != 0
}
