package status

import (
	"context"
	"time"

	"farsnap/internal/base/monitor"
)

// Watch calls show with a new report, and again after each pause, until ctx ends
// or show fails.
func (r *Reporter) Watch(ctx context.Context, pause time.Duration, show func(*Report) error) error {
	for {
		report := r.Report(ctx)
		if ctx.Err() != nil {
			return nil // The report would blame the nodes for that.
		}
		if err := show(report); err != nil || !monitor.Sleep(ctx, pause) {
			return err
		}
	}
}
