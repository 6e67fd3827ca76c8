package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

const (
	// restartTimeout is how long a command waits for a new agent to begin its start.
	restartTimeout = 5 * time.Second
	// maxRestarts is how many agents a call outlasts. In a crash loop each may open its socket, and never answer.
	maxRestarts = 30
)

var errCrashLoop = errors.New("this worker's agent keeps restarting; root can find the cause in the log of `farsnap agent`")

// AwaitRestart waits a few seconds at most while the socket has no agent behind it, so
// that a restart fails no job. Stop leaves no socket.
func AwaitRestart(ctx context.Context, cfg *config.Config) {
	if c, err := dialPastRestart(ctx, cfg); err == nil {
		c.Close()
	}
}

// Restarting reports whether the socket has no agent behind it.
func Restarting(cfg *config.Config) bool {
	c, err := Dial(cfg)
	if err == nil {
		c.Close()
	}
	return errors.Is(err, unix.ECONNREFUSED)
}

// checkSocketIsFree is for an agent that has locked its directory, so that any which answers has another.
func checkSocketIsFree(ctx context.Context, cfg *config.Config) error {
	if Ping(ctx, cfg) == nil {
		return fmt.Errorf("agent.socket: an agent with another agent.dir is serving %s; stop it, or choose another path", cfg.Agent.Socket)
	}
	return nil
}

func dialPastRestart(ctx context.Context, cfg *config.Config) (*Client, error) {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for {
		if c, err := Dial(cfg); !errors.Is(err, unix.ECONNREFUSED) || !monitor.Sleep(ctx, 20*time.Millisecond) {
			return c, err
		}
	}
}

// CallPastRestart makes a call that is safe to repeat, and repeats it whenever the agent
// restarts before it has answered. It fails if the agent doesn't come back, or keeps restarting.
func CallPastRestart(ctx context.Context, cfg *config.Config, call func(*Client) error) error {
	var socket os.FileInfo // Each agent makes a new one.
	for restarts := 0; ; {
		c, err := dialPastRestart(ctx, cfg)
		if err != nil {
			return err
		}
		before := socket
		if socket, _ = os.Stat(cfg.Agent.Socket); before != nil && !os.SameFile(before, socket) {
			restarts++
		}
		err = call(c)
		c.Close()
		// The pause lets the old agent's socket close.
		if !errors.Is(err, ErrUnanswered) || !monitor.Sleep(ctx, 100*time.Millisecond) {
			return err
		} else if restarts == maxRestarts {
			return errCrashLoop
		}
	}
}

// Mount is Client.Mount past a restart of the agent.
func Mount(ctx context.Context, cfg *config.Config, r *pb.ViewRequest) (pin *pb.Pin, err error) {
	r.Use = uuid.NewString()
	err = CallPastRestart(ctx, cfg, func(c *Client) (err error) {
		pin, err = c.Mount(ctx, r)
		return err
	})
	return pin, err
}

// Unmount is Client.Unmount past a restart of the agent.
func Unmount(ctx context.Context, cfg *config.Config, path string) error {
	repeated := false
	return CallPastRestart(ctx, cfg, func(c *Client) error {
		err := c.Unmount(ctx, path)
		if _, gone := errors.AsType[notMounted](err); gone && repeated {
			return nil
		}
		repeated = true
		return err
	})
}
