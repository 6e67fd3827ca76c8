package warm

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"farsnap/internal/base/testenv/frozen"
	"farsnap/internal/model/access"
	"farsnap/internal/rpc/pb"
)

// A running job's order outlasts an upgrade of the agent.
func TestFrozen(t *testing.T) {
	head := SpoolHead{Format: "1 v4", View: "view-id", User: access.User{UID: 1001, GIDs: []uint32{50}}, Account: "job", SourcePath: []byte("/tank/\xff")}
	targets := []*pb.WarmTarget{
		{View: "view-id", Path: []byte("a/\xff"), Line: 1},
		{Path: []byte("b"), Line: 3, Verbatim: []byte(" b"), FromTop: []byte("top/b")},
		{Path: []byte("/c"), Line: 4},
	}
	frozen.Format{
		Write: func(t *testing.T, dir string) {
			s, err := NewSpool(dir, head)
			require.NoError(t, err)
			require.NoError(t, s.Add(targets[:2]))
			require.NoError(t, s.Add(targets[2:]))
			require.NoError(t, os.Rename(s.file.Name(), filepath.Join(dir, "order")))
			s.Close()
		},
		Read: func(t *testing.T, dir string) error {
			s, err := OpenSpool(filepath.Join(dir, "order"))
			if err != nil {
				return err
			}
			defer s.file.Close()
			require.Equal(t, head, s.Head)
			var got []*pb.WarmTarget
			for _, target := range s.From(0) {
				got = append(got, target)
			}
			require.True(t, proto.Equal(&pb.WarmOrder{Targets: targets}, &pb.WarmOrder{Targets: got}), "%v", got)
			return nil
		},
		Supersede: func(t *testing.T, dir string) {
			file, err := os.Create(filepath.Join(dir, "order"))
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, (&Spool{file: file}).write([]byte(`{"format":"2"}`), 0))
		},
	}.Test(t)
}
