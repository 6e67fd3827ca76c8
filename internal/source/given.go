package source

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"farsnap/internal/base/durable"
	"farsnap/internal/catalog/backup"
)

// The shelter has the highest number that was given as the end of an empty file's name. A rename raises it, which a full disk allows.
const givenFilePrefix = ".farsnap-given-"

// findGiven returns that file's name and number. The name is empty if there is none.
func findGiven(dir string) (name string, given uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		text, found := strings.CutPrefix(e.Name(), givenFilePrefix)
		if number, bad := strconv.ParseUint(text, 10, 60); found && bad == nil && number >= given {
			name, given = e.Name(), number
		}
	}
	return name, given, err
}

// loadGiven goes by the catalog's copy until there is such a file.
func loadGiven(dir string) (uint64, error) {
	name, given, err := findGiven(dir)
	if name != "" || err != nil {
		return given, err
	}
	saved, err := backup.Snapshots(dir)
	return saved.Newest().Number, err
}

func raiseGiven(dir string, number uint64) error {
	name, given, err := findGiven(dir)
	path := filepath.Join(dir, fmt.Sprint(givenFilePrefix, number))
	switch {
	case err != nil || name != "" && given >= number:
		return err
	case name == "":
		return durable.WriteFile(path, nil, 0o600)
	}
	if err := os.Rename(filepath.Join(dir, name), path); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}
