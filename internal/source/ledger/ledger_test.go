package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver/btrfs/btrfstest"
)

func TestRetirementsDoNotOutgrowTheRoll(t *testing.T) {
	ledger := Entry{Name: "live"}.Enrol(&pb.SourceLedger{})
	for i := range uint64(2 * MaxDestinations) {
		ledger = Entry{Name: fmt.Sprint("old-", i), Retired: true, Decided: i}.Enrol(ledger)
	}
	roll := RollOf(ledger)
	require.Len(t, roll, MaxDestinations)
	assert.Equal(t, []string{"live", "old-127 #retired=127"}, roll[:2])
}

func TestTheRollsMarksNameNoDestination(t *testing.T) {
	stored := []string{"east@0011223344556677", " #own=a1,b2", " #given=17"}
	roll, m := SplitRoll(stored)
	assert.Equal(t, stored[:1], roll)
	assert.Equal(t, Marks{Own: []string{"a1", "b2"}, Given: 17}, m)
	assert.Equal(t, stored, JoinRoll(roll, m))
}

func TestADamagedLedgerIsLostAndANewerOneRefused(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, File)
	require.NoError(t, durable.Save(path, Format, map[string]int{"highest": 41}))
	ledger, err := Load(dir)
	require.NoError(t, err)
	assert.EqualValues(t, 41, ledger.Highest)

	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), "41", "43", 1)), 0o600))
	ledger, err = Load(dir)
	require.NoError(t, err)
	assert.Zero(t, ledger.Highest)

	require.NoError(t, durable.Save(path, Format+1, map[string]int{}))
	_, err = Load(dir)
	require.ErrorContains(t, err, "format 2")
}

func TestALedgerOnADiskThatWasMountedAgainMayBeOld(t *testing.T) {
	t.Parallel()
	fs := btrfstest.New(t, 256<<20)
	require.NoError(t, Save(fs.Subvolume, &pb.SourceLedger{Highest: 3}))
	ledger, err := Load(fs.Subvolume)
	require.NoError(t, err)
	require.True(t, IsOriginal(fs.Subvolume, ledger))
	if !hasUniqueMountIDs(t) {
		t.Skip("before Linux 6.8 a new mount can have the old one's id")
	}
	fs.Remount()
	require.False(t, IsOriginal(fs.Subvolume, ledger))
}

func hasUniqueMountIDs(t *testing.T) bool {
	var st unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, "/", 0, unix.STATX_MNT_ID_UNIQUE, &st))
	return st.Mask&unix.STATX_MNT_ID_UNIQUE != 0
}
