package agent

import (
	"context"
	"errors"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
	"farsnap/internal/rpc/pb"
)

// restartTimeout is how long a command waits for a new agent to begin its start.
const restartTimeout = 5 * time.Second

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
// restarts before it has answered. It fails if the agent doesn't come back.
func CallPastRestart(ctx context.Context, cfg *config.Config, call func(*Client) error) error {
	for {
		c, err := dialPastRestart(ctx, cfg)
		if err != nil {
			return err
		}
		err = call(c)
		c.Close()
		// The pause lets the old agent's socket close.
		if !errors.Is(err, ErrUnanswered) || !monitor.Sleep(ctx, 100*time.Millisecond) {
			return err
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
