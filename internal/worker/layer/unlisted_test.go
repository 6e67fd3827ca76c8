package layer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/rpc/pb"
)

func TestACopyElsewhereKnowsTheUnlistedNamesThatAnEarlierJobRemoved(t *testing.T) {
	s, _, _ := plainSet(t)
	home, err := os.MkdirTemp("", "kept")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(home)) })
	require.NoError(t, os.Chown(home, 5, 5))
	view, way := t.TempDir(), t.TempDir()+"/view"
	shell(t, view, "chmod 755 .; install -d -o 5 -g 5 p; install -d -o 6 -m 733 p/inbox; touch p/inbox/report; ln -s $PWD "+way)
	start := func(keep, lower string) (id, top string) {
		spec := Spec{UID: 5, GIDs: []uint32{5}, View: "view", Lower: lower + "/", Size: MinSize, Since: time.Now(), JobFile: t.TempDir(), Keep: []byte(filepath.Join(home, keep))}
		id, top, err := s.Join(t.Context(), Request{Spec: spec})
		require.NoError(t, err)
		return id, top
	}
	id, top := start("first", view)
	shell(t, top, "rm -r p/inbox")
	require.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)

	id, _ = start("first", way)
	shell(t, home, "rm -r first "+way+"; touch first")
	require.NotEmpty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)
	report, err := s.Rescue(0, &pb.LayerRequest{Id: id, Keep: []byte(home + "/second")}, nil)
	require.NoError(t, err)
	require.Empty(t, report.Failure)

	id, top = start("second", view)
	assert.Empty(t, shell(t, top, "ls p"))
	assert.Empty(t, s.End(0, &pb.LayerRequest{Id: id}).Failure)
}
