package daemon

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDaemonOutlivesTheReaderOfItsLog(t *testing.T) {
	const child = "FARSNAP_TEST_LOGS_TO_NOBODY"
	if os.Getenv(child) != "" {
		require.NoError(t, SetUpLog())
		defer IgnoreHangUps()()
		slog.Warn("nobody reads this")
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	daemon := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	daemon.Env, daemon.Stderr = append(os.Environ(), child+"=1"), writer
	require.NoError(t, daemon.Run())
}
