package team

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReaderCopiesOnlyFarsnapsOwnFiles(t *testing.T) {
	fill := func(text string, names ...string) string {
		dir := t.TempDir()
		for _, name := range names {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		}
		return dir
	}
	sent, err := readSmallFiles(fill("taker", "ledger.json", rosterFile, "inventory.json"))
	require.NoError(t, err)
	assert.Equal(t, map[string][]byte{"ledger.json": []byte("taker")}, sent)

	sent["inventory.json"] = []byte("a taker of an earlier release")
	dir := fill("reader", "ledger.json", "paused.json", rosterFile, "inventory.json", "notes.json")
	require.NoError(t, writeSmallFiles(dir, sent))
	for name, want := range map[string]string{"ledger.json": "taker", "paused.json": "", rosterFile: "reader", "inventory.json": "reader", "notes.json": "reader"} {
		text, _ := os.ReadFile(filepath.Join(dir, name))
		assert.Equal(t, want, string(text), name)
	}
}

func TestAReaderCopiesEachDocumentedStateFile(t *testing.T) {
	page, err := os.ReadFile("../../../docs/formats/source.md")
	require.NoError(t, err)
	table, _, _ := strings.Cut(string(page), "\n## ")
	rows := regexp.MustCompile("(?m)^\\| `([^/`]+\\.json)` ").FindAllStringSubmatch(table, -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		assert.True(t, isSmallFile(row[1]), row[1])
	}
}
