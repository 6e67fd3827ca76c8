package quorum

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/testenv/frozen"
)

// The sample is as a crash leaves it, with the last writes only in etcd's log.
func TestFrozen(t *testing.T) {
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			member, _, earlyDB := history(t, never)
			require.NoError(t, os.WriteFile(datadir.ToBackendFileName(member), earlyDB, 0o600))
			require.NoError(t, saveMark(member, 5))
			require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Dir(member))))
		},
		Read: func(t *testing.T, dir string) error {
			d, err := openDisk(dir)
			if err != nil {
				return err
			}
			s, err := d.read()
			require.NoError(t, err)
			require.Positive(t, s.epoch)
			require.NotNil(t, seated(s.roster.GetSeats(), "a"))
			require.Len(t, s.values, 3)
			var marked mark
			if err := durable.Load(filepath.Join(dir, d.pointer.Dir, markName), markFormat, &marked); errors.Is(err, fs.ErrNotExist) {
				require.False(t, s.restored, "an earlier release made no mark")
			} else {
				require.NoError(t, err)
				require.NotEmpty(t, marked.File)
				require.EqualValues(t, 5, marked.Index)
				require.True(t, s.restored, "the sample is a copy")
			}
			for _, key := range []string{"kept", "absent"} {
				value, err := unseal(key, s.values[key])
				require.NoError(t, err)
				number := &wrapperspb.Int64Value{}
				require.NoError(t, proto.Unmarshal(value, number))
				require.Zero(t, number.Value, key)
			}
			return nil
		},
		Supersede: frozen.StateFile(pointerName, diskFormat),
	}.Test(t)
}
