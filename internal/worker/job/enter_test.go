package job

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/internal/worker/helper"
)

func TestAMissingInterpreterIsToldFromAMissingProgram(t *testing.T) {
	dir := t.TempDir()
	script := filepath.Join(dir, "pip")
	var exit helper.ExitError
	require.ErrorAs(t, become([]string{script}, nil), &exit)
	assert.NotContains(t, exit.Error(), "interpreter isn't")

	require.NoError(t, os.WriteFile(script, []byte("#!/no/such/python\n"), 0o755))
	require.ErrorAs(t, become([]string{script}, nil), &exit)
	assert.ErrorContains(t, exit, "its interpreter isn't")
	assert.Equal(t, statusNotFound, exit.Status)

	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\r\n"), 0o755))
	assert.ErrorContains(t, become([]string{script}, nil), "CRLF")
}
