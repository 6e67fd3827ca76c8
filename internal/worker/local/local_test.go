package local

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFilesAndCredentialsCrossALongPath(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("deep/", 100))
	require.NoError(t, os.MkdirAll(dir, 0o700))
	listener, err := Listen("unix", dir+"/socket", 0o600)
	require.NoError(t, err)
	defer listener.Close()
	client, err := Dial("unix", dir+"/socket")
	require.NoError(t, err)
	accepted, err := listener.AcceptUnix()
	require.NoError(t, err)
	server := NewConn(accepted)
	defer server.Close()

	peer, err := server.Peer()
	require.NoError(t, err)
	assert.Equal(t, os.Getpid(), peer.PID)
	assert.EqualValues(t, os.Getuid(), peer.UID)
	assert.Contains(t, peer.GIDs, uint32(os.Getgid()))

	// Of two files, the connection keeps the later, and closes the other.
	var readEnds []*os.File
	for range 2 {
		r, w, err := os.Pipe()
		require.NoError(t, err)
		defer r.Close()
		readEnds = append(readEnds, r)
		client.Give(w)
		_, err = client.Write([]byte("x"))
		require.NoError(t, err)
	}
	require.NoError(t, client.Close())
	text, err := io.ReadAll(server)
	require.NoError(t, err)
	assert.Equal(t, "xx", string(text))
	file := server.Take()
	_, err = file.WriteString("later")
	require.NoError(t, err)
	require.NoError(t, file.Close())
	for i, want := range []string{"", "later"} {
		text, err := io.ReadAll(readEnds[i])
		require.NoError(t, err)
		assert.Equal(t, want, string(text))
	}
}

func TestWaitFollowsOneProcess(t *testing.T) {
	cmd := exec.Command("sleep", "100")
	require.NoError(t, cmd.Start())
	process, err := FindProcess(cmd.Process.Pid)
	require.NoError(t, err)
	brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	assert.ErrorIs(t, process.Wait(brief), context.DeadlineExceeded)
	assert.NoError(t, Process{PID: process.PID, Started: process.Started - 1}.Wait(t.Context()), "an earlier process of that id")
	time.AfterFunc(20*time.Millisecond, func() { _ = cmd.Process.Kill() })
	assert.NoError(t, process.Wait(t.Context()))
	assert.Error(t, cmd.Wait())
}
