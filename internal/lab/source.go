package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"

	"farsnap/internal/base/config"
	"farsnap/internal/source/shelter"
)

// ParseCount reads a number of files, such as "50000000" or "50M".
func ParseCount(text string) (int64, error) {
	n, unit, err := humanize.ParseSI(strings.Replace(text, "K", "k", 1))
	if err != nil || unit != "" || n < 0 || n > 1e15 || n != float64(int64(n)) {
		return 0, fmt.Errorf("%q is not a count; write it like 20000 or 50M", text)
	}
	return int64(n), nil
}

// SetSource reads btrfs:SUBVOLUME, zfs:DATASET, directory:GLOB or synthetic:FILES. The seed is
// for the last, and zero picks one.
func (o *Options) SetSource(text string, seed uint64) (err error) {
	kind, argument, _ := strings.Cut(text, ":")
	switch {
	case kind == "btrfs" && argument != "":
		o.Btrfs = &config.Btrfs{}
		o.Btrfs.Subvolume, err = filepath.Abs(argument)
	case kind == "zfs" && argument != "":
		o.ZFS = &config.ZFS{Dataset: argument}
	case kind == "directory" && argument != "":
		o.Directory = &config.Directory{}
		o.Directory.Follow, err = filepath.Abs(argument)
	case kind == "synthetic":
		if seed == 0 {
			seed = uint64(rand.Uint32())
		}
		o.Synthetic = &config.Synthetic{Seed: seed}
		o.Synthetic.Files, err = ParseCount(argument)
	default:
		err = fmt.Errorf("--source %q names no source; give btrfs:SUBVOLUME, zfs:DATASET, directory:GLOB or synthetic:FILES", text)
	}
	return err
}

// giveShelter gives the source a second place in the lab, unless it is sure to have one beside its holds.
func (c *Cluster) giveShelter(cfg *config.Source) error {
	if _, err := shelter.Find(context.Background(), cfg, ""); err == nil && c.Options.Readers == 0 && cfg.Command == nil {
		return nil
	}
	cfg.CatalogCopy = c.Data("catalog-copy")
	return os.MkdirAll(cfg.CatalogCopy, 0o755)
}
