package agent

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/base/monitor"
)

// restartTimeout is how long a command waits for an agent that has ended to be back.
const restartTimeout = 5 * time.Second

// AwaitRestart waits a few seconds at most while the socket has no agent behind it, so
// that a restart fails no job. Stop leaves no socket.
func AwaitRestart(ctx context.Context, cfg *config.Config) {
	if c, err := dialPastRestart(ctx, cfg); err == nil {
		c.Close()
	}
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
		if !errors.Is(err, errUnanswered) || !monitor.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
