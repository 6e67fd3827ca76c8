package check

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/lab/loopdisk"
	"farsnap/internal/source/driver/history"
)

const (
	btrfsSize = 8 << 30 // sparse
	// These files overfill a tiny store. One more is long enough to be popular.
	bulkFiles, bulkSize = 16, 1 << 20
	// These are long enough for a store to reuse the blocks that a patch leaves alone.
	patchedFiles, patchedSize = 2, 3 << 19
	// Each of two trees gets so many operations at first, and then a few at a time.
	firstMutations, laterMutations = 600, 2
	smallShare                     = 15
	mutatePause                    = 400 * time.Millisecond
)

// besideLive returns a path in the live tree's file system.
func (r *rig) besideLive(name string) string { return filepath.Join(r.dir, "btrfs", name) }

// surveys returns the directory that has the truth of each real snapshot.
func (r *rig) surveys() string { return filepath.Join(r.dir, "truth") }

// startLiveTree makes a btrfs subvolume that keeps changing.
func (r *rig) startLiveTree() error {
	disk, err := loopdisk.New(loopdisk.Btrfs, r.besideLive(".")+".img", r.besideLive("."), btrfsSize)
	if err != nil {
		return err
	}
	r.undo(disk.Unmount)
	if err := loopdisk.Run("btrfs", "subvolume", "create", r.besideLive("live")); err != nil {
		return err
	}
	return r.populate(r.besideLive("live"))
}

// paced lengthens a pause of the rig's own on a slow machine.
func (r *rig) paced(pause time.Duration) time.Duration {
	if r.options.Small {
		return smallShare * pause
	}
	return pause
}

// populate fills the live tree, and keeps changing it. Its truth is what surveys find.
func (r *rig) populate(live string) error {
	r.live, r.truth = live, surveyedTruth(r.surveys())
	bulk := filepath.Join(live, "bulk")
	if err := errors.Join(os.Mkdir(r.surveys(), 0o755), os.MkdirAll(bulk, 0o755)); err != nil {
		return err
	}
	for i := range bulkFiles + 1 {
		if r.options.Small && i > 1 {
			break
		}
		data := make([]byte, bulkSize)
		if i == bulkFiles {
			data = make([]byte, popularSize)
		}
		_, _ = rand.Read(data) // never fails
		if err := os.WriteFile(filepath.Join(bulk, fmt.Sprint(i)), data, 0o644); err != nil {
			return err
		}
	}
	if !r.options.Small {
		if err := r.startPatching(bulk); err != nil {
			return err
		}
	}
	for i, name := range []string{smallTree, "projects"} {
		dir := filepath.Join(r.live, name)
		mutator := history.NewMutator(dir, 2*r.options.Seed+uint64(i))
		first := firstMutations
		if r.options.Small {
			first, mutator.Fill = firstMutations/smallShare, mutator.Fill/smallShare
		}
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		} else if _, err := mutator.Mutate(first); err != nil {
			return err
		}
		r.background(func(ctx context.Context) (err error) {
			for err == nil && monitor.Sleep(ctx, r.paced(mutatePause)) {
				r.liveUse.RLock()
				_, err = mutator.Mutate(laterMutations)
				r.liveUse.RUnlock()
			}
			return err
		})
	}
	return nil
}

// startPatching makes files in dir, and keeps overwriting a few bytes of them.
func (r *rig) startPatching(dir string) error {
	random := mathrand.New(mathrand.NewPCG(r.options.Seed, 1))
	write := func(file int, offset int64, length int) error {
		r.liveUse.RLock()
		defer r.liveUse.RUnlock()
		f, err := os.OpenFile(filepath.Join(dir, fmt.Sprint("patched-", file)), os.O_WRONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		data := make([]byte, length)
		_, _ = rand.Read(data) // never fails
		_, err = f.WriteAt(data, offset)
		return errors.Join(err, f.Close())
	}
	for i := range patchedFiles {
		if err := write(i, 0, patchedSize); err != nil {
			return err
		}
	}
	r.background(func(ctx context.Context) (err error) {
		for err == nil && monitor.Sleep(ctx, interval) {
			err = write(random.IntN(patchedFiles), random.Int64N(patchedSize), 1+random.IntN(8))
		}
		return err
	})
	return nil
}
