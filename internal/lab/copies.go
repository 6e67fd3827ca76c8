package lab

import (
	"context"
	"log/slog"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver/directory"
)

// keptFor says that nobody prunes a trial's snapshots.
const keptFor = config.Duration(100 * 365 * 24 * time.Hour)

// FinishCopy publishes a plain copy, so that the directory driver adopts it.
func FinishCopy(top string) error {
	_, err := directory.Publish(context.Background(), top)
	return err
}

// prepareDirectory does for a trial what a site does for its directory source. Whoever starts a lab on a single copy
// has said that it is whole, so that is published. A subvolume isn't, since a failed `btrfs receive` leaves one.
func (o *Options) prepareDirectory() {
	if o.Directory == nil {
		return
	}
	if o.Directory.CheckHolding() != nil {
		o.Directory = new(*o.Directory)
		o.Directory.KeptFor = keptFor
	}
	matches, err := directory.Inspect(o.Directory.Follow)
	if err != nil || len(matches) != 1 || matches[0].Refusal == nil || matches[0].IsSubvolume {
		return
	}
	if err := FinishCopy(matches[0].Path); err != nil {
		slog.Warn("could not publish the only copy", "error", err)
	} else {
		slog.Info("published the only copy; run `farsnap publish` on each later one", "path", matches[0].Path)
	}
}
