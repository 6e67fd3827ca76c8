package directory

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestACommandDiesWithItsSource(t *testing.T) {
	const variable = "FARSNAP_TEST_PIPE"
	if path := os.Getenv(variable); path != "" {
		require.NoError(t, run(t.Context(), []string{"sh", "-c", `(sleep 10; echo released) >"$0" & wait`}, path))
		return
	}
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	source := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	source.Env = append(os.Environ(), variable+"="+path)
	require.NoError(t, source.Start())
	pipe, err := os.Open(path)
	require.NoError(t, err)
	defer pipe.Close()
	require.NoError(t, source.Process.Kill())
	require.Error(t, source.Wait())
	said, err := io.ReadAll(pipe)
	require.NoError(t, err)
	require.Empty(t, string(said))
}
