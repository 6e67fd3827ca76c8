package twins

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"farsnap/internal/base/testenv/frozen"
)

// An unsaved layer has these xattrs when the agent is upgraded. The sample is a file with the xattr's name and value.
func TestFrozen(t *testing.T) {
	sample := List{
		Paths: [][]byte{[]byte("a/\xff"), []byte("b")},
		Dirs:  []Dir{{Path: []byte("a"), Mode: 0o40750, UID: 1001, GID: 50, Seconds: 7, Nanos: 8, ACL: []byte{1}, Default: []byte{2}}},
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			require.NoError(t, os.WriteFile(filepath.Join(dir, Xattr), sample.Encode(), 0o600))
		},
		Read: func(t *testing.T, dir string) error {
			value, err := os.ReadFile(filepath.Join(dir, Xattr))
			require.NoError(t, err)
			list, err := Decode(value)
			require.Equal(t, sample, list)
			return err
		},
	}.Test(t)
}
