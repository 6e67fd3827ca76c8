package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
)

const (
	// quietCopy is how long the copy to a kept directory may take before the user is told of it.
	quietCopy = 5 * time.Second
	// A layer with less than fullBelow free has refused writes.
	fullBelow = 4 << 20
)

// endLayer fails unless a kept layer's writes are in their directory. The agent ends the layer by itself if this doesn't.
func (j *Job) endLayer() error {
	if j.grant.Layer == "" {
		return nil
	}
	ctx, cancel := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer cancel()
	if len(j.keep) == 0 {
		ctx, cancel = context.WithTimeout(ctx, returnTimeout)
		defer cancel()
	} else {
		defer time.AfterFunc(quietCopy, func() {
			fmt.Fprintf(os.Stderr, "farsnap: waiting for the agent to copy the job's writes to %q\n", j.keep)
		}).Stop()
	}
	request := &pb.LayerRequest{Id: j.grant.Layer, EndedUnixNanos: time.Now().UnixNano()}
	report, err := agent.CallLayers(ctx, j.cfg, pb.LayersClient.End, request)
	for errors.Is(err, unix.ECONNREFUSED) && ctx.Err() == nil { // Like a read, this waits for the next agent.
		report, err = agent.CallLayers(ctx, j.cfg, pb.LayersClient.End, request)
	}
	switch {
	case err == nil:
		return JudgeLayer(os.Stderr, report, "--writable-size")
	case len(j.keep) > 0:
		return fmt.Errorf("the job's writes may not be in %q yet (%w); the agent copies them when it can, and `farsnap layers` lists them until then", j.keep, err)
	}
	return nil
}

// probe asks a view something. An overlay answers statfs by itself, but not the lookup of a new name.
func probe(tree int) error {
	var stat unix.Statfs_t
	if err := unix.Fstatfs(tree, &stat); err != nil || stat.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return err
	}
	return unix.Fstatat(tree, ".farsnap-probe-"+uuid.NewString(), &unix.Stat_t{}, unix.AT_SYMLINK_NOFOLLOW)
}

// JudgeLayer returns an error if a copy has left something out, and warns of a layer that is full.
func JudgeLayer(warnings io.Writer, report *pb.Layer, sizeFlag string) error {
	if report.Size > 0 && !report.Ended && report.Free < fullBelow {
		fmt.Fprintf(warnings, "farsnap: the job has filled its writable layer of %s; give a larger %s\n", humanize.IBytes(uint64(report.Size)), sizeFlag)
	}
	switch {
	case report.Failure != "":
		return errors.New(report.Failure)
	case report.Unreadable > 0:
		return fmt.Errorf("the job changed files that you may not read (%d), so those aren't kept; all else is in %q", report.Unreadable, report.Keep)
	}
	return nil
}
