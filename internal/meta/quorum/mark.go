package quorum

import (
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/base/monitor"
)

// A member's directory has a file that names its own identity, as a store's copy of the pins does. A new
// one replaces it after each change of the state. So a backup's mark fits neither a new file, nor the one that it is written over.
const (
	markName     = "mark.json"
	markFormat   = 1
	markInterval = time.Second // at least, between two marks
)

type mark struct {
	File string `json:"file"`
}

func saveMark(dir string) error {
	return durable.SaveWithIdentity(filepath.Join(dir, markName), markFormat, func(identity string) any { return mark{identity} })
}

// mayBeRestored is true of a mark that can't be read, and false of an earlier release's directory, which has none.
func mayBeRestored(dir string) bool {
	var saved mark
	path := filepath.Join(dir, markName)
	if err := durable.Load(path, markFormat, &saved); err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	identity, err := durable.IdentityOf(path)
	return err != nil || identity != saved.File
}

// keepMark runs until the member stops. A mark that can't be saved leaves the last, and is tried again.
func (e *etcd) keepMark() {
	for marked := uint64(0); monitor.Sleep(e.ctx, markInterval); {
		if applied := e.AppliedIndex(); applied != marked && saveMark(e.Cfg.DataDir) == nil {
			marked = applied
		}
	}
}
