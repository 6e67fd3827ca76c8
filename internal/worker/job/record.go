package job

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/agent"
	"farsnap/internal/worker/warm"
)

// namingTimeout keeps a job that has ended in an outage from waiting for ever for its files' names.
const namingTimeout = 5 * time.Minute

// OpenRecord opens the file for Job.Record. What it has stays until the job has ended.
func OpenRecord(path string) (*os.File, error) {
	if path == "" {
		return nil, errors.New("--record is empty; check the variable that it comes from")
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return nil, fmt.Errorf("--record: %w; give a file that you can write, outside the view", err)
	}
	return file, nil
}

// writeRecord lists the files that the job has read, as `warm --from` takes them.
func (j *Job) writeRecord() error {
	if j.Record == nil {
		return nil
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeoutCause(ctx, namingTimeout, errors.New("the catalog nodes don't answer"))
	defer cancel()
	var parts []*pb.ReadsReply
	err := agent.CallPastRestart(ctx, j.cfg, func(c *agent.Client) error {
		parts = nil
		return c.Reads(ctx, j.grant.Use, func(part *pb.ReadsReply) { parts = append(parts, part) })
	})
	if err == nil {
		err = writePaths(j.Record, parts)
	}
	if err != nil {
		return fmt.Errorf("--record: the job has ended, but the list of its files wasn't written: %w", cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

func writePaths(file *os.File, parts []*pb.ReadsReply) error {
	end := file.Close
	if stream := streamOf(file); stream != nil { // It has the job's output.
		file = stream
	} else if err := file.Truncate(0); err != nil && !errors.Is(err, unix.EINVAL) { // EINVAL: a pipe or a terminal
		return err
	}
	out, nameless := bufio.NewWriter(file), int64(0)
	for _, part := range parts {
		nameless += part.Nameless
		for _, path := range part.Paths {
			fmt.Fprintln(out, warm.Line(string(path)))
		}
	}
	if nameless > 0 {
		fmt.Fprintf(os.Stderr, "farsnap: --record leaves out %d files that also have names in directories which are closed to you\n", nameless)
	}
	return errors.Join(out.Flush(), end())
}

// streamOf returns standard output or error if the file is that, as /dev/stdout is, and otherwise nil.
func streamOf(file *os.File) *os.File {
	own, _ := file.Stat() // nil is the same as no file.
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(own, info) {
			return stream
		}
	}
	return nil
}
