package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"farsnap/internal/base/durable"
)

// The shelter has the highest number that was given as the end of an empty file's name. A rename raises it, which a full disk allows.
const givenFilePrefix = ".farsnap-given-"

// FindGiven returns that file's name and number. The name is empty if there is none.
func FindGiven(dir string) (name string, given uint64, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		text, found := strings.CutPrefix(e.Name(), givenFilePrefix)
		if number, bad := strconv.ParseUint(text, 10, 60); found && bad == nil && number >= given {
			name, given = e.Name(), number
		}
	}
	return name, given, err
}

// RaiseGiven never lowers the number, and returns once it is on disk.
func RaiseGiven(dir string, number uint64) error {
	name, given, err := FindGiven(dir)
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
