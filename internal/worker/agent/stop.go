package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/dirlock"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/fusefs"
	"farsnap/internal/worker/keeper"
	"farsnap/internal/worker/layer"
	"farsnap/internal/worker/local"
	"farsnap/internal/worker/mounts"
)

// stopTimeout is how long a live agent gets for each step in ending its views and their pins.
const stopTimeout = 5 * time.Second

// endingAtOnce bounds the views that a stop drains together.
const endingAtOnce = 4

var errNotRoot = errors.New("permission denied: only root may stop the agent")

// Stop leaves none of an agent's processes or mounts, whether the agent is running,
// stuck or dead. The pins of a dead one's views end when an agent next starts with
// that directory, or lapse.
func Stop(ctx context.Context, cfg *config.Config) error {
	if cfg.Agent == nil {
		return errNoSection
	}
	dir := cfg.Agent.Dir
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if os.Geteuid() != 0 {
		return errNotRoot
	}
	if err := stopProcess(ctx, cfg); err != nil {
		return fmt.Errorf("stop the agent's process: %w", err)
	}
	lock, err := awaitLock(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	// Without the keeper, the mounts are dead in every namespace.
	if err := errors.Join(keeper.Stop(keeperSocket(dir), drainOrphans), removeEntrance(dir), local.Unlink(cfg.Agent.Socket)); err != nil {
		return err
	}
	viewsDir, err := makeViewsDir(dir)
	if err != nil {
		return err
	}
	files, err := os.ReadDir(viewsDir)
	for _, file := range files {
		if file.IsDir() {
			removeFromMemory(file.Name())
			err = errors.Join(err, mounts.Destroy(filepath.Join(viewsDir, file.Name()), file.Name()))
		}
	}
	return errors.Join(err, layer.Stop(dir))
}

// drainOrphans is for the views of an agent that didn't end them.
func drainOrphans(devices map[string]*os.File) {
	var draining errgroup.Group
	survey := fusefs.NewSurvey()
	draining.SetLimit(endingAtOnce)
	for id, device := range devices {
		draining.Go(func() error {
			drainOrphan(survey, id, device, func() { device.Close() })
			return nil
		})
	}
	_ = draining.Wait()
}

// awaitLock allows for an agent that is dying, whose socket can close before its lock is free.
func awaitLock(ctx context.Context, dir string) (io.Closer, error) {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		if lock, err := dirlock.Take("agent.dir", dir); err == nil || !monitor.Sleep(ctx, 10*time.Millisecond) {
			return lock, err
		}
	}
}

func stopProcess(ctx context.Context, cfg *config.Config) error {
	c, err := Dial(cfg)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED) {
		return nil
	} else if err != nil {
		return err
	}
	defer c.Close()
	peer, err := c.socket.Peer()
	if err != nil {
		return err
	}
	process, err := local.FindProcess(peer.PID)
	if err != nil {
		return nil // It has just exited.
	}
	patient, cancel := context.WithCancel(ctx)
	defer cancel()
	progress := func() [2]int64 {
		files, _ := os.ReadDir(filepath.Join(cfg.Agent.Dir, keeper.ViewsDir)) // After an error, none has gone.
		return [2]int64{int64(len(files)), fusefs.DrainProgress(local.Descendants(process.PID))}
	}
	go func() {
		defer cancel()
		for before, now := [2]int64{-1}, progress(); now != before && monitor.Sleep(patient, stopTimeout); {
			before, now = now, progress()
		}
	}()
	_, _ = c.agent.Stop(patient, &pb.Empty{}) // It may exit before it replies.
	if process.Wait(patient) == nil {
		return nil
	}
	slog.Warn("the agent makes no progress, so it is killed; its pins end when one next starts, or lapse")
	_ = unix.Kill(process.PID, unix.SIGKILL)
	return process.Wait(ctx)
}
