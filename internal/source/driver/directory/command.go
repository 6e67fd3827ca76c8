package directory

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"
)

const (
	// commandLimit is how long a hold or release command may take.
	commandLimit = 5 * time.Minute
	// quotedBytes is how much of a failed command's output its error has.
	quotedBytes = 300
)

// run goes by the command's exit status. A child that it leaves running may keep its output, and go on writing.
func run(ctx context.Context, command []string, path string) error {
	if len(command) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	output, stderr, err := os.Pipe()
	if err != nil {
		return err
	}
	said := make(chan []byte, 1)
	go func() {
		defer output.Close()
		start, _ := io.ReadAll(io.LimitReader(output, quotedBytes))
		said <- bytes.TrimSpace(start)
		_ = output.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, output)
	}()
	cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{path})...)
	cmd.Stderr = stderr
	err = cmd.Run()
	stderr.Close()
	if _, exited := errors.AsType[*exec.ExitError](err); exited {
		_ = output.SetReadDeadline(time.Now().Add(5 * time.Second)) // It fails if all is read already.
		return fmt.Errorf("the command %q failed (%w) and said %q", cmd.Args, err, <-said)
	} else if err != nil {
		return fmt.Errorf("run %q: %w", cmd.Args, err)
	}
	return nil
}
