// Package fresh is a job's end of --fresh: it waits for a snapshot that the source takes after the job has asked.
package fresh

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/reader/lease"
	"farsnap/internal/rpc/pb"
)

const (
	// DefaultLimit is how long a job waits that has given no time.
	DefaultLimit = 10 * time.Minute
	// callTimeout is long enough for a catalog node to find that the source is silent.
	callTimeout = 15 * time.Second
	// quiet is how long a wait goes unexplained, and the least time between two explanations.
	quiet = 3 * time.Second

	noAnswer = "the agent or the catalog nodes don't answer, or don't reach the source; `farsnap status` says which"
)

// ParseLimit reads the flag's value.
func ParseLimit(text string) (time.Duration, error) {
	var limit config.Duration
	if limit.Set(text) != nil || limit <= 0 {
		return 0, fmt.Errorf("give the longest wait, such as 30m, or no value for %s", config.Duration(DefaultLimit).Rough())
	}
	return time.Duration(limit), nil
}

// CheckName refuses the name of a live pin. It passes any that it can't look up, since the call that joins a pin checks too.
func CheckName(ctx context.Context, destination grpc.ClientConnInterface, name string, uid uint32) error {
	if name == "" {
		return nil
	}
	full, err := lease.ResolveName(name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := pb.NewControlClient(destination).Find(ctx, &pb.FindRequest{Name: full, Uid: uid})
	if status.Code(err) == codes.InvalidArgument {
		return errors.New(status.Convert(err).Message())
	} else if state.GetLive() {
		return fmt.Errorf("pin %q is live, and stays on its snapshot; give the fresh one a new name, or end that pin with `farsnap unpin`", name)
	}
	return nil
}

// Request is one job's.
type Request struct {
	Pin   string // a name that must not be live, if any
	UID   uint32
	Limit time.Duration
	Say   func(why string) // is called with each new reason for a long wait
}

// Printer returns a Request.Say for a user who is watching.
func Printer(w io.Writer) func(string) {
	return func(why string) { fmt.Fprintln(w, "farsnap: waiting for a fresh snapshot:", why) }
}

// Await returns the number of a snapshot that was taken after the call, once that is applied. It outlasts the failure of any daemon.
func Await(ctx context.Context, destination grpc.ClientConnInterface, r Request) (uint64, error) {
	began, ticket, why := time.Now(), &pb.Ticket{}, noAnswer
	waiting, cancel := context.WithTimeout(ctx, r.Limit)
	defer cancel()
	if err := CheckName(waiting, destination, r.Pin, r.UID); err != nil {
		return 0, err
	}
	said, saidAt := "", began
	for {
		call, end := context.WithTimeout(waiting, callTimeout)
		reply, err := pb.NewReplicaClient(destination).Fresh(call, ticket)
		end()
		switch code := status.Code(err); {
		case reply.GetSnapshot() > 0:
			return reply.Snapshot, nil
		case err == nil:
			ticket, why = reply.Ticket, reply.Why
		case code == codes.Unimplemented || code == codes.PermissionDenied:
			return 0, fmt.Errorf("can't ask for a fresh snapshot: %s", status.Convert(err).Message())
		case time.Since(began) < r.Limit-time.Second: // The other end may be the first to notice the limit.
			why = noAnswer
		}
		if why != said && time.Since(saidAt) >= quiet && waiting.Err() == nil {
			said, saidAt = why, time.Now()
			r.Say(why)
		}
		if !monitor.Sleep(waiting, min(time.Since(began)/20, time.Second)) {
			if ctx.Err() != nil {
				return 0, fmt.Errorf("wait for a fresh snapshot: %w", ctx.Err())
			}
			return 0, fmt.Errorf("no fresh snapshot after %v: %s", config.Duration(r.Limit), why)
		}
	}
}
