package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/lab"
	"farsnap/internal/lab/labtest"
)

// The manual's program and commands are run as they stand.
func TestAnotherModuleUsesTheClientAsTheManualSays(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../docs/go-client.md")
	require.NoError(t, err)
	code := func(language string) []byte {
		match := regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(manual)
		require.NotNil(t, match, language)
		return match[1]
	}
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	module := filepath.Join(t.TempDir(), "reader")
	require.NoError(t, os.Mkdir(module, 0o755))
	require.NoError(t, os.Symlink(checkout, filepath.Join(module, "../farsnap")))
	require.NoError(t, os.WriteFile(filepath.Join(module, "main.go"), code("go"), 0o644))
	build := exec.CommandContext(t.Context(), "sh", "-ec", string(code("sh")))
	// What built this test is in the module cache, and farsnap's go.sum vouches for it.
	build.Dir, build.Env = module, append(os.Environ(), "GOPROXY=off", "GOSUMDB=off")
	labtest.Output(t, build)

	l := labtest.Up(t, lab.Options{Catalogs: 1, Stores: 1, Copies: 1})
	output := labtest.Output(t, exec.CommandContext(t.Context(), filepath.Join(module, "reader"), l.WorkerConfig(0)))
	assert.True(t, strings.HasPrefix(output, "snapshot 1\n"), output)
	assert.Contains(t, output, "\nenv\n")
}
